# A request ID with several `permanent:` prefixes

**Found by** two independent testers, of the data path and of client histories. One `HINCRBY` with the IDs `permanent:X`, `permanent:permanent:X`
and `permanent:X` replied 100, 200 and 200.

**Cause.** Only one prefix was removed. The second ID was stored as `permanent:X`, which is also the first key that the first ID looks up.

**Fix.** Prefixes are removed one at a time, with a lookup at each step, so every stored record still matches its ID. A new record is stored under
the bare ID and under the key of the earlier release. Storing only the bare ID would execute a retry again after a rollback.

**Cost.** A second record for such an ID. A record that the earlier release stored for a doubled prefix does not match the bare ID.

**Test.** `RequestIdTest.repeatedPrefixIsNotPartOfTheId`.

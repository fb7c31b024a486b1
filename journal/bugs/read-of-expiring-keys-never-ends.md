# A read of many keys never ended while they kept expiring

**Found by** an independent model tester of expiry.

**Symptom.** An `MGET` of 10,000 keys with a lifetime of 5 s, which another client kept setting, got no reply in 30 s.

**Cause.** After each deletion, the repeated read was judged by a later time, at which further keys had expired.

**Fix.** A read keeps the group time of its first result. Expiry is visible only through a deletion, so no session sees a key return.

**Test.** `ExpiryTest.readOfManyKeysEndsWhileTheyKeepExpiring`.

# A forced recovery ignored the log of a member that it did not choose

**Found by** a model's review of the recovery, and reproduced in the simulator.

**Symptom.** After a rebuild of the coordinators, the member with the longest log had neither a shard's store nor its entries. A second member had an acknowledged write in its log. The recovery copied its store without that write.

**Cause.** Without the appointments no log was certain, and only a certain log may take effect before its store is copied.

**Fix.** The better of two surviving logs has missed no term that committed, so its term starts can replace the appointments. The coordinator repeats the survey with them (`MemberLogs`), and each
member keeps the entries that the best log has too. Committing the whole uncertain log was rejected: an entry that never committed could then displace an acknowledged write.

**Cost.** Two surveys for each step of such a recovery, and a skippable field. **Test.** `RecoveryWithoutAppointmentsTest`.

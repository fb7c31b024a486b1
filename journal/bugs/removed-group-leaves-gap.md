# `group remove` discarded writes that were not archived yet

Found by an independent model tester. A group was drained and removed between two restore points. The feed had a gap, and a player's restore to that time failed.

**Cause.** The log of a move's target has only the writes after the copy, and the removal did not wait for the source's.

**Fix.** The removal requests a round, and waits until its point covers the group.

**Second fix.** A group without a primary was exempt, because it prevents every restore point. Another model tester showed that one failover therefore ended the wait. No group is exempt now.
An absent one is removed once a point has every shard up to its owner's sequence, which proves that its log is not needed. A timeout for that case was rejected, because the group may return.

**Cost.** While the archive fails, a removal waits for its repair or for `backup stop`. That of a lost group with unarchived writes needs `backup stop`.

**Tests.** `groupIsRemovedOnlyAfterItsWritesAreArchived` and `lostGroupIsRemovedOnceItsWritesAreArchivedOrTheBackupHasStopped` in `BackupContinuityTest`.

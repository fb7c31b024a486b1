# `group remove` discarded writes that were not archived yet

Found by an independent model tester. A group was drained and removed between two restore points. The feed had a gap, and a player's restore to that time failed.

**Cause.** The log of a move's target has only the writes after the copy, and the removal did not wait for the source's.

**Fix.** The removal requests a round, and waits until its point covers the group. A group without a primary can still be removed, because it prevents every restore point.

**Cost.** While the archive fails, a removal waits for its repair or for `backup stop`.

**Test.** `BackupContinuityTest.groupIsRemovedOnlyAfterItsWritesAreArchived`.

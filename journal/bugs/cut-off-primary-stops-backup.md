# A primary without a link to the coordinators stopped the backup

Found by an independent model tester. The primary kept taking writes from the routers for 45 s, and none was archived.

**Cause.** A cut needs each primary's answer, and nothing replaced a primary that its followers and the routers still reached.

**Fix.** Once the backup is late, the coordinator switches over from each primary that only its followers hear, if both could serve. Without a backup such a
primary does no harm, and stays.

**Cost.** One switchover. Restore points pause for the interval and 20 s, and the next one has the writes of that time.

**Test.** `BackupContinuityTest.primaryThatNoCoordinatorReachesIsReplaced`.

# A stopped backup's archive did not learn of a scrub's difference

**Found by** an independent model tester of the operator's tools, from reading the code.

**Symptom.** A backup uploaded the checkpoint of an altered store and was stopped. A scrub then quarantined that store, but the point did not become suspect.

**Cause.** Only a new point carried a difference into the archive, and a restore reads nothing but the archive.

**Fix.** The settings, of which each member has a copy, keep the URLs of the stopped backups. A primary adds its differences to its `BackupReport`, and the coordinator adds each new one to the
`last-point` of those archives, which restores and `backup verify` read. It checks again after two minutes, because the stopped backup's last write may arrive late. `status` has a problem until each archive
has the difference. `backup stop` forgets the archives whose last call has failed, and says so.

**Rejected.** Polling with a `CutRequest`: it would end a primary's hold for a restore. A further point instead of `last-point`: a stopped copy of the cluster would extend the original's chain of points.
A first version kept every reported difference. A point lists only the last one of a shard and group, so after two differences and a stop, all points would have been suspect.

**A regression of that fix.** An independent model tester of the backup let a shard move away and back after a scrub's repair, so that its group no longer reported the difference. The points of a later backup
did not list it, and the stop then recorded it as new, which made them all suspect. The coordinator now omits the differences that it knew before a backup's start (`BackupAfterDifferenceTest`, which removes the group, because a [returning shard keeps its difference](returning-shard-forgot-difference.md)).

**Cost.** Two optional fields with tag 1020. A stopped archive is no longer left unchanged, and a deleted one becomes a problem in `status` once any scrub has found a difference.
A stopped copy of the cluster whose own scrub finds a difference marks the original's points, until the original writes its next one.

**Open.** A backup that release 0.3.0 has stopped is unknown, as is that of a cluster from before its restore. `differenceMakesThePointsSuspectWhoseBackupAnEarlierReleaseHasStopped` is expected to fail.
Only `last-point` has the mark, so if it is deleted, the mark returns with the next election.

**Tests.** `OutvotedPointRestoreTest.differenceAfterTheLastBackupHasStoppedMakesItsPointsSuspect` and the other tests of stopped backups there, and on real processes
`ShardResolveTest.differenceMakesThePointsOfAStoppedBackupSuspectWhileAnotherRuns`.

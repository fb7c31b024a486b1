# A copy of a cluster wrote into the original's archive

Predicted by a model's design review, and shown by an independent model tester. A copy of the directories was started without a restore. Its points
continued the original's, a restore returned its data, and nothing reported that.

**Cause.** The archive identifies a cluster by its ID, which the copy has too.

**Fix.** Only a forced recovery loses a committed write. A cluster that lacks writes of the archive's newest point without one therefore uploads
nothing, and reports that until `backup stop`. The coordinator checks before each point that its own is still the newest. A copy of a cluster that has
archived any write since the copy was taken thus never adds a point. Looking only for the chain's end in a restart skip failed, because a shard skips only at its first write.

**What remains.** A copy that writes first, while the original is stopped or idle, becomes the archive's writer, and the original is the one that stops and reports.
The copy's points stay restorable. The archive gets the same input if the original itself had run and its directories were then copied back, and in
that case those points are the only copy of acknowledged writes.

**Cost.** After directories were copied back without a restore, the backup needs `backup stop` and `backup start`. No point is written while no group answers.

**Test.** `CopiedClusterBackupTest.copyThatLacksArchivedWritesAddsNoDataToTheArchive`, and `BackupContinuityTest.backupStopsBehindANewPointOfAnotherCopy`.

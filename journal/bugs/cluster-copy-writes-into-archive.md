# A copy of a cluster wrote into the original's archive

Predicted by a model's design review, and shown by an independent model tester. A copy of the directories was started without a restore. Its points
continued the original's, a restore returned its data, and nothing reported that.

**Cause.** The archive identifies a cluster by its ID, which the copy has too.

**Fix.** Only a forced recovery loses a committed write. A cluster that lacks writes of the archive's newest point without one therefore uploads
nothing, and reports that until `backup stop`. The coordinator checks before each point that its own is still the newest.
Looking only for the chain's end in a restart skip failed, because a shard skips only at its first write.

A second tester showed that this check missed two cases, in which the copy added points unnoticed:

- The original had split each shard that it had written since. The check now also compares a shard with the chains of its descendants.
- The original had run `backup stop` and `backup start`, so its points had another `backupId`. The check now covers such a point if its settings version is above
  the cluster's, and then waits until every group answers. The two commands raise the cluster's version above the point's, so they still end the refusal.

**What remains.** A copy that writes first, while the original is stopped or idle, becomes the archive's writer, and the original is the one that stops and reports.
The copy's points stay restorable. The archive gets the same input if the original itself had run and its directories were then copied back, and in
that case those points are the only copy of acknowledged writes.

A copy can also add points in these cases:

- It runs `backup stop` and `backup start`, which is how an operator declares a cluster the archive's writer.
- It changes an option with `backup start` after the original has restarted its backup. The settings do not record the version at which their `backupId` began; see the test below.
- By the code, not run: the groups whose writes it lacks do not answer yet, and the `backupId` is the same. It adds inconsistent points until they answer. A point of 0.3.0 has no
  settings version, so one with another `backupId` is not compared.

**Cost.** After directories were copied back without a restore, the backup needs `backup stop` and `backup start`. No point is written while no group answers.

**Tests.** `CopiedClusterBackupTest`, and `BackupContinuityTest.backupStopsBehindANewPointOfAnotherCopy`. In the first,
`copyThatChangesAnOptionIsRefusedAfterTheOriginalHasRestartedItsBackup` is expected to fail.

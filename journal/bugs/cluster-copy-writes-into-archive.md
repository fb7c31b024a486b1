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

**Second fix.** A copy could still become the archive's writer: if it wrote first, had a forced recovery (shown by a third tester), or restarted the backup. The original then stopped, but a
restore returned the copy's data. No rule can choose between the two, because the archive gets the same input if the original runs and its directories are then copied back.
The cluster that stops now finds the first point with writes that it lacks, and records a conflict. Each restore refuses those points, `backup verify` names them, and the other cluster
reports them in `status`. The first point after `backup stop` and `backup start` resolves the conflict, and keeps only the points that are foreign to that cluster.

- Only a consistent cut records a conflict, because any other may be that of a deposed primary.
- Letting `backup stop` withdraw the record was rejected: in the original, it would hide the copy's points again.
- The settings now have the version at which their `backupId` began, so a copy that changes an option is still compared with the newer backup.

**What remains.** Until the original has run again and has had a consistent cut, nothing shows that the points are a copy's. The input is that of a cluster which was moved to other hosts, and whose
points must be restored. A copy whose written groups do not answer also adds inconsistent points, exactly as the original would with those groups down.

**Cost.** After directories were copied back without a restore, or a copy has run, the backup needs `backup stop` and `backup start`. A started backup adds its first point to an existing archive only
when every group answers. One listing every 30 s.

**Tests.** `CopiedClusterBackupTest`, `FirstWritingCopyTest`, `BackupContinuityTest.backupStopsBehindANewPointOfAnotherCopy` and `ArchiveRestoreCommandTest`.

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

**Third fix.** The argument for the rest was that a copy which writes first has the input of a cluster that has moved to other hosts. An independent model refuted it for copies of files: a moved cluster may wait for
`backup stop` and `backup start`, so the two need no different outcomes, and both differ from a restart in the birth times of their directories. Each point lists those of its members, and a cluster
that has none of them adds no point. One is enough, so members can move in turn. Addresses were rejected, because a copy in another DNS scope keeps them. So were inode numbers, which repeat between volumes, and a lost continuity record, which every reboot causes.

- A conflict was one object, whose deletion made the copy's points trusted. It now has two.
- After a second copy, the binary search met the first one's points, and marked the original's between them. It now skips the resolved conflicts.

**The limit.** A clone of the volumes keeps the birth times. Its input is that of the original after a power loss of all hosts, whose backup must continue. Nothing shows the clone until the original has had a consistent cut.
If the original has had a forced recovery of each written shard by then, it has the input of a cluster that wrote those points itself and lost the writes. A copy whose written groups do not answer also adds
inconsistent points, as the original would. No peer was run, because Valkey has no archive.

**Cost.** After directories were copied back without a restore, or a copy has run, the backup needs `backup stop` and `backup start`. A started backup adds its first point to an existing archive only
when every group answers. One listing every 30 s. The two commands are also needed after all directories were moved at once, and a point has about 15 bytes and the node ID more for each member.

**Tests.** `CopiedClusterBackupTest`, `FirstWritingCopyTest` (`restoredCloneAddsNoPointToTheOriginalsArchive` for the safe procedure), `SuspectPointsTest`, `BackupContinuityTest.backupStopsBehindANewPointOfAnotherCopy` and `ArchiveRestoreCommandTest`.

**Review.** An independent model confirmed the limit for clones of whole volumes. It refuted it below level 5, where the birth times differ and only the point's format omits them, and without birth times, where
the change time of an untouched file differs.

**Fourth fix.** Points list the directories at every level, because 0.3.0 skips that field. A member of 0.3.0 reports none, so the check is off once one has answered; otherwise a rollback would stop the backup.
Without a birth time, the change time of the file `lock` stands in. On such a file system, the two commands are thus also needed after a change of the owner or the mode of every member's files at once.
The tests are `CopyBeforeUpgradeTest` and `DataDirectoryTest`.

**Fifth fix.** The list kept the directories of former members, and a model tester put one member's copy into such a directory. A point now has one entry for each present member, under its node ID (`copyInAMembersFormerDirectoryAddsNoPoint`).

**A regression of the third fix.** The first points of a backup can list a single member. If that one was replaced, the original took itself for a copy, and its backup waited for good (seeds 9000711 and 9006293 at commit 63aca984).
The check now needs a listed node that is still a member (`BackupContinuityTest.backupContinuesAfterTheReplacementOfTheOnlyMemberThatAPointLists`). Excusing a member with a new disk ID too was rejected, because a copy's disks can all get new IDs.

**Open.** If 0.3.0 wrote the last point, nothing identifies the original's directories, and a member of 0.3.0 identifies none of the copy's. Nor does a point whose members have all been replaced. `CopyBeforeUpgradeTest` has an expected failure for the first case.
Refusing a point that precedes all birth times was considered, and not built. It compares the clocks of different hosts, so a wrong one would stop the backup in an upgrade, and it misses a copy from before an idle original's last point.

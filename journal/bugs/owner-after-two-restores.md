# Rebuilt coordinators chose the owner of an earlier restore

**Found by** an independent model tester of the restore fixes, as a lead that the simulator then reproduced.

**Symptom.** Two different backups were restored in turn without `cluster restore`. A group that was added in between kept its directories. After a rebuild of the coordinators it got its shard back, and the newer writes were lost.

**Cause.** Without a stored owner, the history that began later won. The two groups' skipped ranges equal those after one restore, with their roles exchanged.

**Fix.** The ranges do show that the earlier history was used again after the later one began. The lower group number then wins: a restore replaces the directories
of every group in the backup, and any other group was added later. Letting the last skip win was rejected, because one write to a leftover group would then undo all writes since a restore.
After a restart, the [later group's claim is not admitted](later-group-after-rebuild.md) in the first place.

**Cost.** If a whole group of the backup is left unrestored and takes a write afterwards, it can now win against a group with a higher number. Both have acknowledged writes then.

**Tests.** `AbandonedHistoryTest.rebuiltCoordinatorsChooseTheOwnerOfTheLastOfTwoRestores` and `secondRebuildKeepsTheOwnerOfTheLastOfTwoRestores`.

# Empty coordinators never learned a split whose group was removed

The coordinator took a shard's report only if its map had that shard, so it learned a split only from the report of the retired parent. That report
comes from the group that made the split. If both children had moved away and that group was then removed, coordinators without metadata kept the
root without an owner, and ignored the children forever. `SplitTest.emptyCoordinatorsLearnASplitWhoseGroupWasRemoved` shows it.

The report of a served child now teaches its ancestors' splits, by the rule that forced recovery already used (`ClusterState.applyRoute`).

It was found while checking a lead about the same lookup. `ShardReportBases.needsRepetition` took a split parent for a shard that the map had yet to
learn. Each group that had ever held a split shard therefore never advanced its base, and sent its history in every heartbeat again
(`PartialShardReportTest.splitShardIsNotReportedAgainByItsOwnerOrByAFormerOne`).

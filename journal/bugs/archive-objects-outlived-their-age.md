# Erased values outlasted the retention in two places, and an idle checkpoint its replacement

**Found by** independent model testers, from reading the code. The tests below showed each case.

| Case | Cause | Fix |
|---|---|---|
| A segment kept an erased value for up to a day more | A checkpoint after the erasure counted as its copy, but the chain still needed the rest of that segment | The erasure counts at its segment's end |
| The objects of a split that a forced recovery had undone stayed for good | The retention visited only a point's shards and their ancestors | It also visits the descendants of a recovered shard, and of all while the archive has a conflict |
| With an interval above 96 minutes, a lifecycle rule could delete an idle shard's checkpoint | The replacement waited for 30 intervals | It waits for at most a day |

**Cost.** Six more listings for each such shard in each expiry. The margin of a lifecycle rule now includes three intervals, because checkpoints are replaced only between points.

**Tests.** `ArchiveAgeTest` and `ArchiveIntegrityTest.objectsOfASplitThatAForcedRecoveryHasUndoneExpire`.

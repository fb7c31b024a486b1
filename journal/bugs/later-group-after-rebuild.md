# Empty coordinators gave shards to a group from after a restored backup

**Found by** independent model testers of the restore procedure, and first recorded as impossible to fix.

**Symptom.** The later group served undone data, and its new writes were lost when the restored owner reported. It kept any shard that the restored owner had not
written. A forced recovery of any group could give it a shard too, and a restored owner that started last was refused as if it were the later group.

**Cause.** Empty coordinators believed the first claim of a shard, and then the highest generation.

**Fix.** The earlier argument assumed that the first group to start must serve at once. It need not: a later group has a higher number than every group of the backup.
A group is **unconfirmed** if it had no primary when the coordinators rebuilt it, has no initial shard, and no admitted report names it (`OwnershipClaims`).

| Rule | Closes |
|---|---|
| An unconfirmed group's reports wait for each group with a lower number, while some shard has no claimant or that group stores a claimed shard | A later group that starts first |
| They are ignored while earlier groups serve all of its shards, unless a forced recovery took one from them | Shards that nobody has written since the restore, and format level 2 |
| A forced recovery takes no route from such a group, nor from an unconfirmed group's abandoned history | A recovery during the wait |
| An unknown earlier group is added if its three members store a shard of a restarted later one | A restored owner that starts last |

The first stored appointment tells that a group had no primary, so the rules outlast a coordinator failover and change no format.
The first version also let a later owner contest the claim of a restored one; a test of the last rule found that.
An independent model tester found three more mistakes. The wait for a drained group, whose third member had missed the drain, was circular; two members without stores now end it.
A refused group was admitted by a move to it, which now waits, and by an election while the stored owner was down, for which it now waits.

**Cost.** After the loss of all coordinator disks and a restart of the groups, one absent group can delay the shards of unconfirmed groups, for routers that do not know them.
That ends when it starts or its shards are abandoned. If all three disks of a move's source are old in that situation, the source keeps the shard; that equals a restore.

**What remains.** If the later groups claim every shard of an absent restored group, the running disks look like a cluster that drained and removed that group.
No storage node records a removal, so waiting would stop such a cluster for good. They serve until the restored group starts. A later group that keeps running through a
rebuild is also believed until the restored owner reports, and a router that has had no map since the restore still knows its former routes.

**Tests.** `AbandonedHistoryCases` and `tools/mutants/ownership_claims.toml`. `AbandonedHistoryTest.laterGroupWithEveryShardOfAnAbsentGroupServesNothing` and
`laterGroupThatKeepsRunningThroughARebuildServesNothing` are expected to fail. The latter passes if the later group restarts with the others.

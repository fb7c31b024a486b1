# Without a coordinator, a command for a down group waited without a limit

Found by an independent model tester of the router. With two coordinators and one group killed, a pipeline got no reply in 45 s, not even for its healthy group.

**Cause.** A router probed only the shards that a coordinator had reported.

**Fix.** It also probes the shard of an ordered request that has waited for 15 s, unless it [reaches both a coordinator and the group](slow-shard-was-declared-down.md). As before, only a failed probe ends the wait.

**Cost.** A router that is cut off from a group for that long now replies `CLUSTERDOWN` or `TIMEOUT` instead of waiting.

**Test.** `ShardOutageTest.endsTheWaitForASilentShardWithoutACoordinator`.

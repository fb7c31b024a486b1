# A cut-off router never answered a command for an unknown pool

Found by the port of [an earlier regression case](repeated-pool-refresh.md) to ordered commands that wait.

**Symptom.** A router that reached no group answered `CLUSTERDOWN` after 15 s for a pool that it knew. For a pool that was added during the cut, it held the command, and every later one
of its connection, until the partition ended.

**Cause.** Such a command waits for a refresh of the pools, which is an internal read with its own timeout. The outage rules see only ordered requests of a known shard.

**Fix.** Once the refreshes have failed for 15 s, and no member of any group has answered in that time, the command gets `CLUSTERDOWN`, as it does without a shard map. While some member answers, it still waits.

**Test.** `AbandonedPoolWriteTest.pipelineOfWritesToANewPoolWaitsOnlyOnce`, which failed without the fix.

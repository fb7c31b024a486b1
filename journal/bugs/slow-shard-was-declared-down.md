# A slow shard was declared down

Found by `CommandLimitsTest` on four cores that two other clusters shared. An `EXISTS` of a million keys got `CLUSTERDOWN`, although all processes ran and the group had no failover. No release has this bug.

**Cause.** Since [the fix for outages without a coordinator](down-group-without-coordinator.md), a request that had waited for 15 s started a probe, and one late probe marked the shard as down.
The failed run logged no cause for its error; this is the path that needs no report, and the test below takes it.

**Fix.** A router starts that probe only if it has no coordinator, or no member of the group has answered for 15 s. Otherwise it waits for the coordinator's report, as 0.3.0 does.

**Cost.** None against 0.3.0.

**Test.** `ShardOutageTest.waitsForASlowShardWhoseMembersAnswerWhileTheCoordinatorReportsNoOutage`.

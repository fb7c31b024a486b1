# `status` said `ready` for shards that took no writes

**Found by** independent model testers of the deployment and of recovery, on real processes.

**Symptom.** `ready` and `served` stayed true for a shard with three damaged stores, and for an idle group whose two running members could not reach each other. By the code, so they did in a group without disk space.

**Cause.** The status, the gauge and the routers' outage notices each had their own rule. All took two verified members for a quorum until a write waited.

**Fix.** `ShardAvailability` is the only rule. A group commits if it has just done so, or if a current follower has heard the primary within 2 s. The outage notices had also
named the shards of a committing group whose followers reached no coordinator.

`cluster up` does not wait for a shard that lacks only space or intact stores, because the operator needs the running cluster to repair it.

**Cost.** `ShardgateGroupUnavailable` now also fires for a full group, and for a damaged or disputed shard.

**Tests.** `ReportedReadinessTest` and `ReadinessTest`.

# A disputed shard waited for the scrubs of all other shards

**Found by** an independent model tester of disk faults. The shard stayed unavailable for 60 s after the runbook, while five other shards were scrubbed.

**Cause.** The due shard with the oldest attempt went first.

**Fix.** A disputed shard goes first. Its delay counts from the end of its last scrub, so the other shards alternate with it.

**Cost.** The other scrubs are slower during a dispute. **Test.** `DisputedShardTest.disputedShardWaitsForAtMostOneOtherScrub`.

# A restore silently continued from a former owner's copy

**Found by** an independent model tester of the operator's tools, as a lead that the simulator then reproduced.

**Symptom.** A backup lacked a shard's store on all three members, or their whole directories. After `cluster restore`, the shard served the copy that its last move had left behind, without the later writes.

**Cause.** The restore's forced recovery needed consent only for a shard without any copy.

**Fix.** Until `group recover --accept-data-loss` runs, a recovery keeps no copy that ends before a chosen log, or of a shard that no chosen log has. That also leaves the owner time to replay its log into the copy.

**Cost.** The former owner's group waits too. If `group recover` is interrupted and the coordinator fails, such a recovery needs the command again.

**Test.** `IncompleteBackupTest`. A second lead did not repeat: a pool that only the backup's metadata has accepted reuses no sequence (`PoolAfterRestoreTest`).

**Open.** An independent model tester showed two gaps: a backup with only a group's outdated member, and one with only a former owner's copy at sequence 0. A rule is left to
test: `RecoveryPlan.listIncompleteShardIds` also lists a restored shard whose owner has fewer than two members that are not blank.

# A salvage refused a new shard

**Found by** an independent model tester of the retention of stores.

**Symptom.** `node salvage` printed `does not hold shardId=0` until the group had logged more than 12 MB.

**Cause.** The command reads only the saved state, and a new shard caused no save.

**Fix.** None; it is a known issue. Saving the state whenever a member gains a store fixes the command, but `PoolAdditionTest` failed with that change.

**Test.** `InProcessClusterTest.salvageFindsANewShardInTheSavedState`, which is expected to fail.

# A salvage refused a new shard

**Found by** an independent model tester of the retention of stores.

**Symptom.** `node salvage` printed `does not hold shardId=0` until the group had logged more than 12 MB.

**Cause.** The command reads only the saved state, and a new shard caused no save.

**Fix.** A member saves its state when it gains a store, and after a quarantine, because the salvage replays the log only up to a sequence that is known to be committed.
It costs one small write each time.

The first attempt was undone because `PoolAdditionTest` failed. That test missed its steps when several passed inside one simulated disk call; it now observes them.

**Test.** `InProcessClusterTest.salvageFindsANewShardInTheSavedState`.

# An export moved a shard to another region

**Found by** an independent model tester of moves.

**Symptom.** About 20 s into an export through a router of another region, the balancer moved an unbound shard away from its players.

**Cause.** Exports were deducted from a shard's load, but not from the routers' counts for each region.

**Fix.** The requests that the group's counters attribute to an export are deducted from the leading region. That needs no new report, but an export can delay a move that is due.

**Test.** `RegionTest.exportFromAnotherRegionMovesNothing`.

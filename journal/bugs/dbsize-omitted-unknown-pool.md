# `DBSIZE` omitted a pool that its router had not learned

**Found by** an independent model tester of the core.

**Symptom.** A router reached no coordinator while a pool was added and got 100 keys. Its `DBSIZE` replied 1 instead of 101, although a `SCAN` on that router returned all 101.

**Cause.** `DBSIZE` had one part for each shard in the router's table. Only `SCAN` confirmed the list of pools.

**Fix.** In a cluster with pools, the router confirms the list after all parts have answered, and counts again if it has grown. That costs one fresh read, and like the end of a scan it waits while a pool is proposed.
A `CALL` can count only a cluster of one shard, and gets `CROSSSLOT` or `TRYAGAIN` instead of a partial count. `MULTI` and `TXN` refuse `DBSIZE`.
A confirmation before the parts was rejected by reasoning: in an outage, the command would wait for it without ever getting `CLUSTERDOWN`.

**Test.** `KeyCountPoolsTest`, and the two `staleRouterCounts` tests of `PoolRoutingTest`.

# A router without coordinators never found a shard that was split and drained

**Found by** an independent model tester of splits, on real processes.

**Symptom.** No read was answered after the shard's former group had stopped, although the router reached the group that had both children.

**Cause.** The router asked the other groups for the parent, which they had never held.

**Fix.** A node answers that search with the route of a descendant that it owns. The router infers the splits above it, and searches for the siblings in the same way. An inferred
split has the lowest possible generation, so a forced recovery that has undone it, and the published route, both replace it.

**Cost.** None. A node of 0.3.0 does not answer with a descendant.

**Test.** `SplitDiscoveryTest`.

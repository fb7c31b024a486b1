# The simulated client recorded a child's entry under its root

**Found by** the simulator's seeds 42, 167 and 189. No release had the bug.

**Symptom.** A session got `BADTOKEN` without a forced recovery.

**Cause.** The router had begun to return the sent entry with its own errors, such as `CROSSSLOT`, which announce no shard. The simulated client sent a child's entry from its token on a new connection,
and recorded the reply under the root, as the protocol's reference said. The child's sibling inherited that entry and had not reached it. The libraries, also those of 0.3.0, record a reply under the shard whose entry they sent, or a descendant.

**Fix.** The simulated client does so too, and the reference says so. A first fix ignored the entry of a `CROSSSLOT` reply, which left that entry unchecked.

Seed 8901945 later showed it for a lookup that announces other shards as participants: the simulated client took the last of them for its own. Like the libraries, it now considers only the shards of its slot.

**Cost.** None.

**Test.** `SimulationTest`.

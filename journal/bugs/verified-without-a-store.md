# A member on an old disk was verified while it lacked a store

**Found by** the simulator's seeds 40032676 and 40033014, after which the injector was changed to avoid the case. An independent model tester showed
it on real processes.

**Symptom.** Three members got disks from before a move, each once `status` showed the previous one as verified. No copy of the moved shard remained.

**Cause.** Only a blank member needed its stores to be verified, and an appointment verified a member unconditionally.

**Fix.** `StoreVerifier` requires every store of every member, the primary included. The member first applies the start of the term, because its saved
state may not know the shard. A move that begins without its checkpoint withdraws the verification. A shard that the primary lacks is exempt, so that
one lost shard does not stop its group. Exempting only what both peers lack was rejected for followers: a peer that waits for a snapshot of that shard
never reports it.

In seed 40054722, an old disk held an earlier checkpoint of a move, which was quarantined as damaged. It is now deleted, and copied like a missing store.
The simulator's two exceptions for these seeds are removed.

**Cost.** A member that restarts with a damaged store is unverified until its repair ends. After a restart of a whole group, writes also wait for one
follower to replay its log.

**Test.** `MissingStoreTest`, and the mutants in `verification.toml`.

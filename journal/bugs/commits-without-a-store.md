# A member acknowledged writes after it had deleted its stores

**Found by** the model check in `rebuilds.md` (case 2), which was then redefined to pass. An independent model tester showed it on real processes.

**Symptom.** A follower behind the primary's log deleted its stores for a snapshot, just after the other follower had died. It committed a write, of
whose shard only the primary had a store. The loss of the primary's disk then lost the shard.

**Cause.** The primary counted every follower that was neither blank nor excluded, and a verification was never withdrawn. A shorter validity of
the peers' reports would not help, because a peer can die directly after a report.

**Fix.** Verification has two parts, the log and the stores. A snapshot withdraws the second, and only a follower with both commits writes. An
unverified follower still commits the first entry of a term, or else verification and commit would wait for each other. Writes of an earlier term
commit with that entry, but their retries pass the shard's check for two copies first. That check had the same mistake: it trusted the last
report of a dead peer forever, and now does for 3 s.

**Rejected.** Withdrawing the member's vote and its confirmation of fresh reads too. Both concern only the log, and a primary's crash during a
rebuild would stop the group.

**Model check.** With late reports and case 2 counted as one fault, the former rules fail with the known trace. The new ones first failed too: a
write committed at the start of a term with one store. They pass (21,486,052 states) once the model separates a commit from its acknowledgement,
as the code does. Such a write is readable before it has two stores, like the shard's earlier writes.

**Cost.** While one follower is down, all writes of the group wait until the other has every store: 31 minutes for 188 GB at 100 MB/s. While one is
down and the other repairs a shard, that shard's writes wait. Reads continue. `Heartbeat` has a new, skippable field.

**Test.** `MissingStoreTest`, and the mutants in `verification.toml`. Two cases of `RebuildTest` required such commits, and now complete the copy first.

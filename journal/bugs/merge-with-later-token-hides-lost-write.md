# `TOKENMERGE` with a token from after a forced recovery hides a lost write

**Found by** an independent model tester of the session-token fixes. Release 0.3.0 has it too.

**Symptom.** One branch of a session writes, and a forced recovery loses that write. Another branch reads the same shard after the recovery. The merged token reads the older value without `BADTOKEN`.

**Cause.** `FoldedSequences.mergeSequences` kept the higher of two unfolded entries, which is above the lost range. `raiseEntry` of the three libraries did the same with the replies of parallel calls.

**Fix.** A sequence replaces a lower one only if a shard has seen both, or if they are too close for a recovery to separate them. Otherwise the entry becomes open-ended at the lower one.

The distance had been rejected, because a lost failover skips to the clock, and so did the recovery. The recovery now continues 2^40 above that, so a distance below 2^22 excludes it. The threshold is that low, two
seconds of the clock, so that it also covers the recoveries of earlier releases. Folding whenever the entries differ would make every read of a client that keeps merging fresh.
Asking the shard during the merge would be exact, but `TOKENMERGE` would then wait for shards.

A merge of a time and a sequence kept the time, although they are not comparable. It now gives sequence 0. `foldOlderDescendants` used the parent's new sequence, and now keeps the child's own.

**Cost.** After a merge or parallel calls across a failover, one read is fresh. Until then, a recovery refuses that entry although it may have kept the writes.

A client that merges every token into its current one keeps a folded entry permanently, as a lead suspected. Its reads there are fresh, as they were in 0.3.0, which dropped the entry.

**Test.** `TradeRecoveryTest.mergeWithATokenFromAfterTheRecoveryKeepsTheRefusalOfALostWrite`, `SessionTokenTest`, `clients/testdata/call-scenarios.txt`.

# `TOKENMERGE` with a token from after a forced recovery hides a lost write (open)

**Found by** an independent model tester of the session-token fixes. Release 0.3.0 has it too.

**Symptom.** One branch of a session writes, and a forced recovery loses that write. Another branch reads the same shard after the recovery. The merged token reads the older value without `BADTOKEN`.

**Cause.** `FoldedSequences.mergeSequences` keeps the higher of two unfolded entries, which is above the lost range. From reading, `raiseEntry` of the three libraries does the same if a parallel call
with an older entry is answered after the recovery; that has not been reproduced.

**No fix yet.** Two were rejected from reading, and neither was run.

- Folding at the lower value whenever the entries differ. A client that merges each reply's token into its current one would keep that folded value permanently: all its reads would be fresh, and any recovery would refuse it.
- Folding only if the entries are about `SKIPPED_SEQUENCE_COUNT` apart. Restarts skip to the clock's sequence too, so the distance neither proves nor excludes a recovery.

A fix needs both bounds in an entry, or the shards' lost ranges in the router.

**Test.** `TradeRecoveryTest.mergeWithATokenFromAfterTheRecoveryKeepsTheRefusalOfALostWrite`, an expected failure.

# A move kept a sender that its target could not reach

**Found by** an independent model tester of moves, on real processes.
With one source follower cut off from the target group only, the move aborted without having copied a byte.

**Cause.** The target reported slow copies to the source, but not failed ones.

**Fix.** A copy from the source that keeps failing for 5 s without advancing is reported as a sender with the rate 0, which earlier releases understand too.

**Cost.** A link outage of that length can cause a change of sender, which may repeat the copy. If the second sender is unreachable too, it stays,
and the move aborts.

**Test.** `MoveLivenessTest.senderThatTheTargetCannotReachIsReplaced`

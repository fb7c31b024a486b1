# A move aborted if the target reached only the source's primary

**Found by** an independent model tester of moves.

**Symptom.** With both source followers cut off from the target, the move aborted for lack of progress.

**Cause.** Two senders with the rate 0 counted as similar, which blames the link and keeps the sender. Trying both also used up the 20 s.

**Fix.** An unreachable sender is always replaced, and each of the first three checkpoints restarts the time.

**Test.** `MoveLivenessTest.primarySendsTheCopyIfTheTargetReachesNeitherFollower`.

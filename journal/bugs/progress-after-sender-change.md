# A copy from a second sender counted as no progress

**Found by** an independent model tester of moves, on real processes.
The sender was killed after 75% of a slow copy. Another member sent at the full rate, and the move aborted with `no progress for 20 s`.

**Cause.** Only bytes above the former maximum counted, and the new checkpoint had other files.

**Fix.** The maximum may fall once for each change of the checkpoint. Counting every increase was rejected, because a copy that keeps failing
would then never abort.

**Cost.** None.

**Test.** `MoveLivenessTest.copyCompletesAfterALateFailureOfItsSender`

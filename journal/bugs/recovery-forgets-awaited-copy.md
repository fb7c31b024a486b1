# A forced recovery dropped a write whose holder paused while it was awaited

**Found by** this journal, in [unproven-log-tail.md](../unproven-log-tail.md). An unrelated change of the simulator's schedule then made an existing test fail in this way.

**Symptom.** The only holder of an acknowledged write had logged it, but had not learned of its commit. The recovery waited for it to catch up, and continued without the write once it paused.

**Cause.** The metadata remembered only the copy that a preview had chosen, not one that it waited for.

**Fix.** An awaited copy is stored as the shard's best one too. Only a repeated command gives it up.

**Test.** `RecoveryDuringMoveTest.recoveryWaitsForTheHolderOfABetterCopyThatStopsAnswering`. Whether the holder knew of the commit had depended on the schedule; the test now forces both cases.

The same change of the schedule failed `MoveCopyRateTest`, whose one seed had three slow intervals by chance. It now requires the exact rate without random delays, and its former bound for nine of ten seeds with them.

# The feed had no event for lost writes that were never archived

**Found by** an independent model tester of the operator's tools.

**Symptom.** A forced recovery lost an acknowledged purchase before the next restore point. `changes` had neither `lost` nor `gap`, so a reconciliation found nothing.

**Cause.** `WriteFeed` announced a lost range only if it had delivered one of its writes, and otherwise skipped it like the range of a restart.

**Fix.** It announces every range of a forced recovery, up to the range's end, so a player's restore also refuses a time just before it. Kept writes that may differ from the delivered ones with their sequences are a `gap` too.

**Cost.** The archive cannot tell how many writes a range had, so each shard of a recovered group gets an event, even if it lost none.

**Tests.** `WriteFeedTest.forcedRecoveryIsAnnouncedAlthoughItsLostWritesWereNotArchived` and `keptWritesThatMayDifferFromTheDeliveredOnesAreAGap`.

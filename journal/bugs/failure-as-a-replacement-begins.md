# One failure at the start of a replacement needed a forced recovery

**Found by** a model's test that injects each single failure at each step of `node replace`.

**Symptom.** A running member was replaced, and the primary was lost before the new term began. The former member got its position back, but no primary was appointed.

**Cause.** A returning process begins a new, unverified incarnation, and no log excludes its position yet. That leaves one verified log.

**Failed attempt.** Commit d6101565 let the process keep its incarnation if the lists showed that the replacement had had no effect. With old metadata, a script then lost a write,
so it is reverted. [Continuity records](../continuity-record.md) have since closed the bug.

**Left to try.** Keep the incarnation only if the coordinator that made the replacement undoes it before any appointment, and remember that only in memory. That passed the
tests below and 2,000 seeds, but had no independent check. It does not help if that coordinator fails too.

**Test.** `ReplacementFaultMatrixTest`. `ReplacementOnOldMetadataTest.memberThatReturnsUnderAnotherCoordinatorIsNotVerified` shows the attempt's loss.

# Writes that were sent after a node's pause were dropped

Found by an independent model tester of the router. After an idle primary's pause of 250 ms had ended, clients sent a `SET` and closed. In 6 of 24 rounds,
those writes were dropped.

**Cause.** A node refused every plain write for 300 ms after a gap between its ticks, because it could not tell when the write had been sent.

**Fix.** A write whose [transit delay](late-write-after-short-stall.md) is below 20 ms is exempt. That needs a write on the same router connection from before the
pause; without one, the node still refuses. This has no cost.

**Test.** `AbandonedWriteTest.runsAWriteBeforeACloseShortlyAfterAPauseOfThePrimary`.

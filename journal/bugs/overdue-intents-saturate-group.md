# Trades that waited for a down home saturated a healthy group

**Found by** an independent model tester of trades.

**Symptom.** With 1,200 overdue intents of 400 steps each, an idle primary's event loop was 100% busy, and a write took 700 ms.

**Cause.** Each tick parsed every step of every overdue intent, to report two keys.

**Fix.** A report reads only the arguments before the steps.

**Test.** `CommitTest.reportOfAnIntentDoesNotReadItsSteps`.

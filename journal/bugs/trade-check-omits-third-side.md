# The list of half-done trades omits a side that was lost with the home

**Found by** an independent model tester of the operator's tools.

**Symptom.** A trade had three sides, and one group lost its home and one participant. The list named the home and the surviving side, but not the third, so repeating the listed part destroyed gold.

**Cause.** A participant's receipt names only the home and itself. Only the home's decision names every side.

**Fix.** `TXNRESOLVE` carries the whole decision, and the participant's receipt keeps it. If the home is lost, each other participant without a receipt is listed. That includes an intact one whose
intent the lost decision has aborted, which had been omitted too.

**Cost.** Each resolution and each participant's receipt has a key of every side.

**Test.** `HalfDoneTradeTest`.

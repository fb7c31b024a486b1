# The list of half-done trades omits a side that was lost with the home

**Found by** an independent model tester of the operator's tools.

**Symptom.** A trade had three sides, and one group lost its home and one participant. The list named the home and the surviving side, but not the third, so repeating the listed part destroyed gold.

**Cause.** A participant's receipt names only the home and itself. Only the home's decision names every side.

**Not fixed.** No fix was tried. `TXNPREPARE` or `TXNRESOLVE` would have to carry a key of every side, from format level 5 only, which changes the commit protocol of every trade.

**Test.** `HalfDoneTradeTest.checkNamesAThirdSideThatWasLostWithTheHome` is expected to fail.

# A player's later trades omitted a third side, and did not mark lost ones

**Found by** an independent model tester of the operator's tools.

**Symptom.** Ann paid Bob and a bank, which was the home. The restore of Ann named only the bank. A trade that a forced recovery had undone was listed like any other.

**Cause.** A participant's line had only the home's key, and the restore ignored `lost` events after its time.

**Fix.** From format level 5 on, the participant's receipt in the same log entry has every side. For earlier trades, the manual leads to the home's line. Undone writes have `"lost": true`.
The first version went by the `lost` events alone, and a tester showed that those of a copy of the cluster cover live trades. The last point must now lack the write too.

**Tests.** `PlayerHistoryTest`, `TagHistoryTest.laterWriteThatAForcedRecoveryHasUndoneIsKnownAsLost`, `liveWriteInTheLostRangeOfACopyIsNotLost` and `TagRestoreReportTest`.

# A player's restore returned one side of a lost trade

**Found by** an independent model tester of the operator's tools.

**Symptom.** A forced recovery had lost both sides of a trade. The restore of one player to a time after that trade duplicated the item, and listed nothing.

**Cause.** Lost ranges were used only to mark later writes.

**Fix.** If the restored state may have a write of a lost range, the restore needs `--allow-incomplete-history`, like one beside a gap. It does not list those trades itself, because they can precede its base point. The refusal therefore also meets players of that shard who had no write in the range.

**Test.** `TagHistoryTest.stateWithAWriteThatAForcedRecoveryHasUndoneIsReported`.

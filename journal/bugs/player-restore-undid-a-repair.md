# A player's restore could undo the repair of a half-done trade, and one cause hid another

**Found by** two independent model testers: the first from reading the code, the second on real processes.

**Cause.** A part that a forced recovery loses before its upload is in no archive, and the operator's repair is a plain write, so `laterTrades` had neither. Also, the command reported only the first cause of missing
history. On a busy shard, that was the gap after the recovery, which hid that the restored state had lost writes.

**Fix.** A write of the player after a later forced recovery counts as missing history. The refusal and `missingHistory` have every cause.

**Cost.** Nearly every player's restore across a forced recovery needs `--allow-incomplete-history`.

**Tests.** `TagHistoryTest.writeAfterAForcedRecoveryMayRepairAnUnarchivedTrade` and `laterGapDoesNotHideARestoredLoss`.

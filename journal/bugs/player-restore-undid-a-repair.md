# A player's restore could undo the repair of a half-done trade, and one cause hid another

**Found by** two independent model testers: the first from reading the code, the second on real processes.

**Cause.** A part that a forced recovery loses before its upload is in no archive, and the operator's repair is a plain write, so `laterTrades` had neither. Also, the command reported only the first cause of missing
history. On a busy shard, that was the gap after the recovery, which hid that the restored state had lost writes.

**Fix.** A write of the player after a later forced recovery counts as missing history. The refusal and `missingHistory` have every cause.

**Second fix.** An independent model tester of the operator's tools duplicated a sword with the runbook's other repair, which undoes the surviving side: only losses of the player's own shard had counted. Now a loss of any
shard that the point before the time lacks counts too. Sequences of different shards have no order, so any later write of the player is enough. A time between the recovery and the repair is not refused: the archive
cannot tell a repair from another write, and the runbook says so.

**Third fix.** A further independent model tester did the same while a third group was down: the points then keep the recovered shard's former chain. The restore now waits for a consistent point with the player's
last write, and otherwise counts that as missing history.

**Third fix.** Another such tester showed the same after a split that followed the point before the time: the player's shard in that point is the parent, so the other child's loss counted as the player's own, and
was skipped. Only the player's shard in the last point is skipped now.

**Cost.** While any group is down, a player's restore waits for up to 90 s, and needs `--allow-incomplete-history`. Nearly every player's restore across a forced recovery of any group needs `--allow-incomplete-history`.

**Tests.** `TagHistoryTest.writeAfterAForcedRecoveryMayRepairAnUnarchivedTrade`, `writeAfterAForcedRecoveryOfAnotherShardMayUndoThisSideOfATrade`, `forcedRecoveryOfTheOtherChildOfASplitCountsAsAnotherShards`, `onlyAConsistentPointShowsTheLossesOfOtherShardsBeforeALaterWrite` and `laterGapDoesNotHideARestoredLoss`.

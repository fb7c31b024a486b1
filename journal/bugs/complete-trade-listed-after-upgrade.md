# Complete trades that ran during the upgrade were listed as half done

**Found by** an independent model tester of the operator's tools.

**Symptom.** Trades ran during `cluster upgrade` to level 5, and a lossless forced recovery followed. It listed 14 and 18 lost keys, which all existed. The runbook would have duplicated their items.

**Cause.** The participant resolved at level 4, without a receipt. A second later the home replaced its decision with a receipt at level 5. Any forced recovery of the participant's shard made the missing row count as a loss.

**Fix.** A participant is listed only if its prepare sequence, which the decision has, is in a lost range. If the prepare has survived, so has the intent or its result.

A home was still listed wrongly if its group deleted the decision at level 4 after the participant's group had reached level 5. `TXNRESOLVE` now carries a sequence at which the home had the decision: that of the
decide command, or of the query. A node of 0.3.0 refuses the further argument, and the router repeats the command without it, so no router needs to know the level.

A part that finished at level 4 was still listed if the recovery could not prove the survivor's last writes, or if the trade had three sides and its home was lost. No row tells whether such a part was applied or aborted.
A shard's marker now has the sequence from which its trades have receipts. An earlier part without a row is reported as *uncertain*, unless its sequence was skipped or its intent remains.

**Cost.** The operator must decide an uncertain trade. One field in the messages of level 5, and a second round trip for each resolution on a node of 0.3.0.

**Test.** `TradeCheckAfterUpgradeTest`.

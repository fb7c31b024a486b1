# Complete trades that ran during the upgrade were listed as half done

**Found by** an independent model tester of the operator's tools.

**Symptom.** Trades ran during `cluster upgrade` to level 5, and a lossless forced recovery followed. It listed 14 and 18 lost keys, which all existed. The runbook would have duplicated their items.

**Cause.** The participant resolved at level 4, without a receipt. A second later the home replaced its decision with a receipt at level 5. Any forced recovery of the participant's shard made the missing row count as a loss.

**Fix.** A participant is listed only if its prepare sequence, which the decision has, is in a lost range. If the prepare has survived, so has the intent or its result.

**Not fixed.** A participant does not know the sequence of the decision. So a home is still listed wrongly if its group deleted the decision at level 4 after the participant's group had reached level 5,
which needs a group that adopts the level late. The resolution would have to carry that sequence. A lost range also starts before the first lost write if the recovery cannot prove the survivor's
last writes, and a participant from before the upgrade in that part is still listed; that case has no test.

**Cost.** One field in the messages of level 5.

**Test.** `TradeCheckAfterUpgradeTest`, whose `homeThatDeletedItsDecisionBeforeItsUpgradeIsNotListed` is expected to fail.

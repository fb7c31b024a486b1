# A forced recovery used a clone without the log beside it

**Found by** the simulator (`SurvivingWriteIsKept`): seeds 83635914 and 9701708 at commit 2ed8c182. The scripted tests found the last three cases.

**Symptom.** A member had lost a shard's store during its split, and kept a clone and the later writes in its log. The recovery continued from the clone's sequence.

**Cause.** `HoldingsReporter` joined a clone with its log only under conditions that had nothing to do with their content:

| Case | Condition that failed |
|---|---|
| The kept log has the split, and the saved state does not | The projected state had to lack the child |
| The holder follows a primary, and its snapshot never ends | The holder had to have no role |
| The clone is ahead of the saved state, and the kept log has the split | The parent had to have a store at the log's end. The clone counted for one child, so its sibling had no copy. |
| The child's store has passed the split, and the saved state has not | No store that the saved state lacks was reported with its logged writes |
| The saved state precedes the split or move that has brought the parent | The parent had to be in the saved state |

**Fix.** A clone of a lost parent always takes the committed writes. It is a copy of its parent up to the last sequence that the log gives that parent, and otherwise the log continues it as any store.

**Tests.** `SplitRecoveryTest.cloneTakesTheWritesOfALogThatHasTheSplit`, `cloneOfAFollowerInAnotherGroupTakesItsLoggedWrites`, `cloneTakesTheLoggedWritesOfALostParentThatTheSavedStateLacks` and `childThatIsAheadOfTheSavedSplitIsReportedWithItsLoggedWrites`.

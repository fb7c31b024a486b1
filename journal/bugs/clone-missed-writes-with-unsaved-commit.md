# A forced recovery from a clone dropped writes that its holder had logged

**Found by** the simulator (`SurvivingWriteIsKept`, one seed of 9,000).

**Symptom.** A group lost one disk, and the other two lost their stores of a shard during its split. The recovery used a clone, and dropped acknowledged writes that were in the log beside it.

**Cause.** A clone takes only committed writes, and after a power loss its holder knew an older commit index. It reported the clone without the kept entries after that index. The new primary's log no longer had them.

**Fix.** If the parent's store is lost and the kept log is certain, the holder reports the sequence that this log gives the clone. The coordinator then lets the log take effect before it fetches the clone, as it does for a store that has moved away.

**Test.** `SplitRecoveryTest.cloneOfALostParentTakesLoggedWritesWhoseCommitItsHolderHasNotSaved`.

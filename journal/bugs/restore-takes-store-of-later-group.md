# A declared restore took a store from a removed later group

An independent model tester of the operator's tools started a group that had been added and drained after the backup. One member had missed the drain.
The restored group waited for it, and after the advised recovery served its undone data.

**Cause.** Two members that store nothing got the group admitted, which made the third one's store count as proven.

**Fix.** Such a group is not admitted while any group is recovering.

**Cost.** An empty, unknown group waits for that recovery. **Test.** `AbandonedHistoryCases.declaredRestoreIgnoresTheStoreOfADrainedLaterGroup`.

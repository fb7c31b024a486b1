# Rebuilt coordinators can choose the owner of an earlier restore

**Found by** an independent model tester of the restore fixes, as a lead that the simulator then reproduced.

**Symptom.** Two different backups are restored in turn without `cluster restore`. A group that was added in between keeps its directories. After a rebuild of the coordinators it gets its shard back, and the newer writes are lost.

**Cause.** Without a stored owner, the later restart skip wins. The two groups' skipped ranges equal those after one restore, with their roles exchanged.

**Not fixed.** The ranges cannot decide. Stopping the shard until an operator chooses was not tried.

**Test.** `AbandonedHistoryTest.rebuiltCoordinatorsChooseTheOwnerOfTheLastOfTwoRestores` is expected to fail.

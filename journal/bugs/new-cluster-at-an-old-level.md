# A new cluster stayed at format level 2

**Found by** an independent model tester of the restore fixes, as a lead that the simulator then reproduced.

**Symptom.** If a coordinator was missing during `cluster init`, the level silently stayed 2, at which a restore without `cluster restore` is unsafe.

**Cause.** The level was raised only if every process was known to support it.

**Fix.** Only running processes count. One of an earlier release that starts later stops, as it does after any upgrade.

**Test.** `FormatLevelTest.newClusterReachesHighestLevelOnceAMissingCoordinatorStarts`.

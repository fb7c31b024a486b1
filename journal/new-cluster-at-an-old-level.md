# A new cluster can stay at format level 2

**Found by** an independent model tester of the restore fixes, as a lead that the simulator then reproduced.

**Symptom.** If a coordinator is missing during `cluster init`, the level stays 2 until `cluster upgrade`. A backup of that cluster needs `cluster restore`.

**Cause.** The level is raised only if every process is known to support it, and `cluster init` tries that once.

**Not fixed.** No fix was tried.

**Test.** `FormatLevelTest.newClusterReachesHighestLevelOnceAMissingCoordinatorStarts` is expected to fail.

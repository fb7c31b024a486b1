# A restore put rows of format level 5 into a cluster at level 4

**Found by** an independent model tester of the operator's tools.

**Symptom.** The cluster stayed at level 4, so it could return to 0.3.0. That release sent the stored reply of a trade as invalid RESP, which shifted the later replies.

**Cause.** Nothing compared the point's level with the cluster's.

**Fix.** The command carries the level, and the coordinator refuses a higher one than its own. The command line checks it too, for a coordinator of 0.3.0. Raising the level instead would end the possibility of a rollback without the operator asking for it.

**Test.** `ArchiveRestoreTest.clusterBelowTheFormatLevelOfThePointRefusesIt`.

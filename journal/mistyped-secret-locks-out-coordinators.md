# One coordinator's mistyped secret locked out the others

**Found by** an independent model tester of the fix for a changed secret with `--zookeeper`.

**Symptom.** That coordinator started first, or the others' sessions expired beside it. It gave its own secret exclusive access, and no primary was replaced.

**Cause.** An empty election counted as the consent of all.

**Fix.** Each coordinator with a changed secret creates an ephemeral node that names it. The ACL changes only when a majority agrees.

**Test.** `ZooKeeperMetadataStoreTest.existingEnsembleSurvivesAChangeOfTheClusterSecret`.

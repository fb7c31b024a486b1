# One coordinator's mistyped secret locked out the others

**Found by** an independent model tester of the fix for a changed secret with `--zookeeper`.

**Symptom.** That coordinator started first, or the others' sessions expired beside it. It gave its own secret exclusive access, and no primary was replaced.

**Cause.** An empty election counted as the consent of all.

**Fix.** Each coordinator with a changed secret creates an ephemeral node that names it. The ACL changes only when a majority agrees, or while the cluster has no metadata: another tester showed that a new cluster's first coordinator could otherwise never correct its secret.

**Test.** `ZooKeeperMetadataStoreTest.existingEnsembleSurvivesAChangeOfTheClusterSecret` and `firstCoordinatorOfANewClusterCorrectsItsSecretAlone`.

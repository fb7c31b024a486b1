# A new cluster secret locked the coordinators out of an existing ZooKeeper

An independent model tester of deployments followed the manual with `--zookeeper`. No coordinator was elected, and the log had only `rc = -102`.

**Cause.** The ACL of `/shardgate` names a credential that derives from the secret.

**Fix.** Each coordinator keeps its last working credential in its data directory. After a change it uses that to give the new credential exclusive
access. It first waits until the election has no candidate, so one mistyped secret cannot lock out the running coordinators. A coordinator without
access logs the cause.

Starting again under a path that derives from the secret was rejected: it loses pins and appointments, and two secrets could elect two coordinators.

**Cost.** The data directory holds a key to the metadata, readable by its owner only. One coordinator must have run this release with the former secret.

**Test.** `ZooKeeperMetadataStoreTest.existingEnsembleSurvivesAChangeOfTheClusterSecret`.

## Beside emptied coordinators

A change also needs the votes of most coordinators. A vote was a child of `/shardgate`, which only the former credential could create, so the
change waited forever if two coordinators had lost their directories.

A coordinator with the former credential now creates a node that the new one may write too, and the votes are its children. A mistyped secret
leaves one such empty node, which nothing reads. The tests are `secretChangesBesideAnEmptiedCoordinator` and `emptiedCoordinatorVotesOnlyForItsOwnSecret`.

# An import read another server than the one that it had checked

**Found by** an independent model tester of the operator's tools, and one of other systems' bug reports.

**Symptom.** `--delete-missing` deleted up to 90% of the cluster's keys after the source had restarted empty. Behind a balancer, `--follow` checked the primary, read a replica, and lost 50 of 50 purchases.
An import from a replica without a link exited with 0 and outdated data.

**Cause.** `run_id` was compared only after a page of the main scan had been passed on, the role only on the tracking connection, and the link never.

**Fix.** All connections of an endpoint share a `ServerIdentity`. It checks `INFO` in each handshake, and after each batch before a reply is used: the same `run_id`, role and cluster ID, and for a replica
a working link and the same replication ID.

**Cost.** One pipelined `INFO` for each batch. A replica's lost link ends the import.

**Test.** `TransferFaultTest.restartedSourceDeletesNoKey`, `followRefusesAnAddressThatReachesAReplicaAndItsPrimary` and `replicaWithoutALinkIsRefused`.

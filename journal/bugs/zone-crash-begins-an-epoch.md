# One zone's crash began a metadata epoch with an external ZooKeeper

**Found by** an independent model tester of failover, on real processes.

**Symptom.** With `--zookeeper`, a primary was killed together with the ZooKeeper server of the elected coordinator, and its group waited for `group resume`. If the intact follower and
the ensemble's leader were killed during a rebuild, the group waited for `group recover`.

**Cause.** The only evidence for the epoch was an open connection. A new epoch voids each group's confirmation, which then needed the lost member.

**Fix.** From format level 5, the coordinators [witness each write](../metadata-epoch.md#witnesses-of-each-write); that page has the cost. Below it, a winner without its connection yields to a candidate that may have one, which
does not help if the ensemble has lost its leader.

**Tests.** `ExternalEnsembleEpochTest`, `ZoneFaultTest`, and the invariant `EpochEndsForCause` of every simulation.

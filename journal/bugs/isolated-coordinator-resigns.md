# An elected coordinator that no storage node reached blocked all failovers

**Found by** an independent model tester of replication, on real processes.

**Symptom.** After that partition, a crashed primary was not replaced, although two coordinators reached every process.

**Cause.** Only ZooKeeper's session decided the election.

**Fix.** A node sends heartbeats to all coordinators while the elected one does not answer. The others now name those nodes to the elected one, which
resigns once they have outnumbered the nodes that it answers for 3 s. A local rule, by which it resigns when it hears few members, was rejected: it
would cause elections whenever the storage nodes are stopped, as in a restore.
The first version passed only in the simulator: it took the addresses from the candidates, which only an elected coordinator knows.

**Cost.** `StallReport` has a new, skippable field. A minority of nodes that is cut off from only the elected coordinator stayed unsupervised until [the relay](only-the-elected-coordinator-listened.md).

**Test.** `FailoverLivenessTest.coordinatorThatNoStorageNodeReachesResigns`, and the opposite case beside it.

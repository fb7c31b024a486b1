# Coordinators with syncs of 400 ms lost their quorum

**Found by** an independent model tester of the core.

**Symptom.** With that delay on all three coordinators, none stayed ready, and a killed primary was not replaced.

**Cause.** Each commit synced the log, the directory and the progress file in sequence, which used up ZooKeeper's 1.2 s for an acknowledgement. A new epoch needs many more syncs, and had 4 s.

**Fix.** The three syncs overlap, and the progress file gets its name after all of them. A new epoch has 12 s. The write gap was then 0.9 s, and 7.6 s if ZooKeeper's leader had just restarted.

**Cost.** If a new ZooKeeper leader is paused or cut off while it forms its epoch, the others wait up to 12 s for it.

**What remains.** Another tester got no failover with syncs of 700 ms, probably because a proposal that arrives during a sync waits for two. `coordinatorsReplaceAPrimaryWithAnySyncBelowOneSecond` is expected to fail.

**Test.** `CoordinatorFaultTest.coordinatorsWithSlowDisksFormAQuorumAndReplaceAPrimary`.

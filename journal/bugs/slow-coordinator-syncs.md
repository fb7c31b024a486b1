# Coordinators with syncs of 400 ms lost their quorum

**Found by** an independent model tester of the core.

**Symptom.** With that delay on all three coordinators, none stayed ready, and a killed primary was not replaced.

**Cause.** Each commit synced the log, the directory and the progress file in sequence, which used up ZooKeeper's 1.2 s for an acknowledgement. A new epoch needs many more syncs, and had 4 s.

**Fix.** The three syncs overlap, and the progress file gets its name after all of them. A new epoch has 12 s. The write gap was then 0.9 s, and 7.6 s if ZooKeeper's leader had just restarted.

**Cost.** If a new ZooKeeper leader is paused or cut off while it forms its epoch, the others wait up to 12 s for it.

**Test.** `CoordinatorFaultTest.coordinatorsWithSlowDisksFormAQuorumAndReplaceAPrimary`.

## Syncs of 700 ms

Another independent model tester then got no failover with syncs of 700 ms.

**Cause.** A proposal that arrives during a sync waits for two, which exceeded two timeouts. The leader closed a follower after 1.2 s without
an acknowledgement. And the client disconnected after 1.07 s without a reply, because ZooKeeper queues a session's pings behind its write.

**Fix.** An acknowledgement has 5 s, and for that long the embedded server sends ping replies to a client that waits for a commit. Raising
`syncLimit` and the session timeout was rejected, because that would delay every failover after a crash or pause.

**Cost.** If the disks of a quorum block, the elected coordinator steps down after about 5 s instead of 1 s. No other could be elected in that time.

**Test.** `CoordinatorFaultTest.coordinatorsReplaceAPrimaryWithAnySyncBelowOneSecond`.

# A coordinator rejoined 81 s after a partition had ended

A model's test of two regions saw it once, after a cut of 188 s.

**Cause.** ZooKeeper's election connections have no timeout, and it opens no second one to a peer. TCP doubles its retransmission interval up to
120 s. From 280 ms, as with that round trip of 80 ms, it retransmits after 143 s and 263 s, which is close to the observed 269 s. That run was not
repeated. Behind a proxy that keeps interrupted connections silent, no coordinator was elected in 60 s.

**Fix.** A member closes its election connections every 5 s while it has no leader.

**Cost.** None. **Test.** `LongPartitionTest`.

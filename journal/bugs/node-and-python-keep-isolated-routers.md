# Node and Python never left routers that were cut off from the cluster

**Found by** an independent model tester of the client libraries.

**Symptom.** With the client's three routers partitioned from the nodes and a fourth healthy, every call of 30 s failed.

**Cause.** A refusing connection was closed only while it had no pending call. If all connections refuse, they keep getting calls.

**Fix.** As in Java, one refusing connection at a time takes no further call, and closes after its last reply. Its replacement opens at once.

**Cost.** A few new connections during an outage of the whole cluster.

**Test.** "A refusing router is left although it always has a pending call", in both libraries.

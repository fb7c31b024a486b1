# The client never left routers that were cut off from the cluster

**Found by** an independent model tester of the Java client.

**Symptom.** With three of six routers partitioned from the nodes, the clients whose three connections all led to those failed every call.

**Cause.** `TRYAGAIN` and `TIMEOUT` counted as progress, and only closed connections were replaced.

**Fix.** A connection with only such replies for the router timeout takes no further call, and is replaced by one to an unused router. It closes after its last reply, because an immediate close would
turn refused writes into unknown ones. One connection drains at a time. The cost is a few new connections during an outage of the whole cluster.

An independent model tester of this fix found that a client without an unused router kept sending its share to the isolated one. It now avoids that connection,
except for one call in 30 s.

**Test.** `ClientRecoveryTest.leavesARouterThatRefusesEveryCall`.

# A copy of the coordinators in another DNS scope overwrote its original

**Found by** an independent model tester of the failover rules.

**Symptom.** Snapshots of the coordinators started with a router, where the same host names had other addresses. That router acknowledged `SET gold 0`, and the healthy original returned 0.

**Cause.** A storage node accepted a client with most of the same coordinator addresses. The copy's map named the original's storage nodes.

**Fix.** The rule is deleted, so the two sides need a coordinator process in common, as in 0.2.0. The addresses are no longer sent, so nodes of 0.3.0 refuse such a router too.
Comparing resolved addresses was rejected, because no promise may depend on an address.

**Cost.** [One outage](isolated-process-and-restarted-node.md) returns: a process that reaches no coordinator while all of them and a storage node restart is refused by that node, until it reaches one.

**Test.** `ServerIdentityTest.refusesTheRouterOfACopyWithTheSameCoordinatorAddresses`. It replaces a test that required the acceptance.

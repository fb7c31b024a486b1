# A coordinator that nobody could connect to stayed elected

**Found by** an independent model tester of the failover rules, on real processes.

**Symptom.** With the elected coordinator's port blocked, or with only its external ZooKeeper reachable, no primary was replaced.

**Cause.** The reports that make it resign went to the unreachable port.

**Fix.** The coordinators ping each other once a second. One counts as reachable while it has pings from enough others for a majority. A reachable candidate that hears no
reachable elected one creates an ephemeral node in ZooKeeper, and an unreachable elected one resigns if it finds such an offer. A reachable coordinator
never resigns for this reason, so the elections end. Silence is counted in ticks of the event loop, so a stall is no evidence.

Resigning without an offer was rejected: behind a firewall between all coordinators, or beside two of release 0.3.0, they would take turns without end. Deleting the
election node from outside would let one cut-off coordinator depose healthy ones. Changing a candidate's election node would consume its successor's watch.

**Cost.** One small message a second on each link between coordinators. A healthy cluster writes nothing further to ZooKeeper.

**Tests.** `PartialConnectivityTest`, `ConnectivityMatrixTest` and `SuccessorOffersTest`.

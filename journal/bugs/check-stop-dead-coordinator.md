# `check-stop` counted a dead coordinator

**Found by** an independent model tester of the deployment.

**Symptom.** For about 1 s after one coordinator's exit, the command approved stopping a second.

**Cause.** It counted election nodes, which remain until their session expires.

**Fix.** `CoordinatorStopCheck` also waits for probe reports of a quorum of the others, from queries that began after the request. That adds about 250 ms. An external ensemble has no probes, so there the command still counts election nodes.

**Test.** `MaintenanceTest.checkStopDoesNotCountACoordinatorThatHasJustDied`.

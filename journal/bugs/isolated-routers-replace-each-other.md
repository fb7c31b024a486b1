# The client alternated between two isolated routers

**Found by** an independent model tester of the clients.

**Symptom.** With two of four routers cut off from the cluster, 16 of 500 writes still took over 1 s half a minute later.

**Cause.** The refusals belonged to the connection, so the router that the client had just left counted as a healthy replacement.

**Fix.** A new connection inherits its router's refusals, and gets only the probe. A first fix did not count that router as a replacement for 30 s; another tester showed that a dead router still counted as one.

**Test.** `ClientRecoveryTest.avoidsARefusingRouterThatHasNoReplacement`.

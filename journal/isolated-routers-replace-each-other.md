# The client alternated between two isolated routers

**Found by** an independent model tester of the clients.

**Symptom.** With two of four routers cut off from the cluster, 16 of 500 writes still took over 1 s half a minute later.

**Cause.** The refusals belonged to the connection, so the router that the client had just left counted as a healthy replacement.

**Fix.** For 30 s it is no replacement, unless no connection works.

**Test.** `ClientRecoveryTest.avoidsARefusingRouterThatHasNoReplacement`.

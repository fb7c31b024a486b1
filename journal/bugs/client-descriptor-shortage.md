# The client never reconnected after a shortage of descriptors

**Found by** an independent model tester of the Java client.

**Symptom.** After 2 s at the descriptor limit during a router's restart, every call failed with `UNAVAILABLE` for good.

**Cause.** Netty returns a channel without an event loop if the socket cannot be created. Closing it threw before the connection's slot was released.

**Fix.** A connection attempt that has already failed is reported without storing or closing its channel.

**Test.** `ClientRecoveryTest.connectsAfterSocketsCouldNotBeCreated`.

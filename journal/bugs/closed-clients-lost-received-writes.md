# A router without memory dropped the received writes of closed clients

Found by an independent model tester of the router. 3,000 clients each sent 150 writes and closed their sending side. A small router aborted a third of them, without any fault.

**Cause.** After a peer's close, Netty's epoll channel reads all remaining input, even if reading is paused. The router aborted whichever connection was read while the pool was exceeded. It took any input on a paused channel for
such a close, although one TLS read can deliver several records of a connected client.

**Fix.** The allocator of read buffers ends that read with an exception, and the rest stays in the socket until it has credit. The exception also tells the connection of the close, as early as before. The abort is gone.

The first attempt reset those connections: Netty removes a socket without event flags from epoll, and then fails to add it again. `IoBackend.keepRegistered` sets the flag that Netty itself uses after the end of the input.

**Cost.** That call uses reflection on a protected method of Netty. The test fails if an upgrade changes it.

**Test.** `ServerMemoryTest.leavesTheRestOfAClosedConnectionInItsSocketUntilItHasMemory`.

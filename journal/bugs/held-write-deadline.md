# A held write started after its deadline

Found by an independent model tester of recovery. During a switchover, a `CALL` with a deadline of 20 ms was logged after 260 ms.

**Cause.** Only the queues checked the deadline. The waits for a switchover, a move's gate and a lock did not.

**Fix.** All of those waits end in `RequestHandler.dispatchWrite`, which now refuses an expired write. This has no cost. The deadline still
starts when a process takes the request up, so it excludes the time in sockets and in a router's unparsed input.

**Test.** `HeldWriteTest`.

# A slow reader was closed for reading nothing

Found by an independent model tester of the router, with a client that read 50 KB/s.

**Cause.** The router saw progress only when the socket became writable, which needs megabytes of free buffer.

**Fix.** It also asks `TCP_INFO` whether the kernel has transmitted new data. `TCP_NOTSENT_LOWAT` was rejected, because the kernel would then buffer fewer
replies for clients that read late. **Cost:** one system call in 100 ms for a blocked connection. Without epoll, nothing changes.

**Test.** `SlowPipelineTest.clientThatReadsSlowlyIsNotClosed`.

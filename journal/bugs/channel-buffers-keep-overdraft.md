# The unread replies of paused clients stopped all large commands

**Found by** an independent model tester of the core. It came from [keeping such clients connected](evicted-client-repeated-write.md), and was never released.

**Symptom.** 500 connections that had written each pipelined 20 reads of 300 KB, and read nothing. Other clients' large commands got no reply until those closed.

**Cause.** Up to 1.5 MiB of each connection's replies was in Netty's buffer, which no eviction can spill. Those remainders filled the pool. The next paused connection took the overdraft, and could not return it.

**Fix.** The channels' buffers share a quarter of the pool (`ChannelBufferLimit`). Beyond that, a channel gets 4 KiB at a time, which its connection's allowance covers, and the rest stays in the backlog that an eviction spills.
An evicted connection also gives up the overdraft if at most 32 KiB of it remains.

Rejected by reasoning: taking the bytes back out of Netty's buffer, where they may be TLS records, and passing the overdraft on whatever remains, which bounds no memory.

**Cost.** While that quarter is used, large replies need one system call for each 4 KiB; this was not measured. Queued input, and finished replies behind a started command, were [fixed later](paused-clients-keep-input.md).

**Tests.** `ConnectionLifetimeTest.servesALargeReadWhileManyClientsWithWritesDoNotRead` and `CreditPoolTest.evictedConnectionDoesNotKeepTheOverdraftForItsLastUnit`.

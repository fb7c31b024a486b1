# Many pipelines of large values get errors

Recorded with the work on [stock clients](../stock-clients.md): 50 connections with 100 pipelined writes of 100 KB each got errors instead of being slowed down.

**Measured again.** That case no longer fails: all 5,000 writes succeeded on a cluster with four busy cores. With 500 connections and 20 writes each, 2,043 of 10,000 failed.

**Cause.** Each connection may start one command whatever the shared window holds, and its timeout starts then.

**Fix.** Pipelined writes from 32 KiB wait in a `PipelinedWriteWindow` of 4 MiB for each group and event loop. Each answer of the group restarts their timeouts, so
those of a failed group still end after one timeout. The wait counts as a stall.

On four busy cores, the 500 connections had 8,197 errors before, and none with the window. A window of 16 MiB left 4,546.

**Cost.** That run took 104 s, or 10 MB/s, where 8 connections reach 22 to 25 MB/s. The probable reason is that a plain write keeps its share of the window while
its connection looks for a close after the stall.

**Tests.** `BackpressureTest.slowsDownMorePipelinesOfLargeWritesThanAPrimaryAnswersInOneTimeout`, `answersAllWaitingLargeWritesOfASilentGroupWithinOneTimeout`.

**Replaced** in 0.3.0; see [ordered commands wait](../ordered-commands-wait.md).

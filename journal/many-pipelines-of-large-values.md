# Many pipelines of large values get errors

Recorded with the work on [stock clients](stock-clients.md): 50 connections with 100 pipelined writes of 100 KB each got errors instead of being slowed down.

**Measured again.** That case no longer fails: all 5,000 writes succeeded on a cluster with four busy cores. With 500 connections and 20 writes each, 2,043 of 10,000 failed.

**Cause.** Each connection may start one command whatever the shared window holds, and its timeout starts then.

**Not fixed.** Connections would have to wait for the window without a timeout. That window must then be one for each group, or a failed group would stop all others.

**Test.** `BackpressureTest.slowsDownMorePipelinesOfLargeWritesThanAPrimaryAnswersInOneTimeout` is expected to fail.

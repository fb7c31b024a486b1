# The batcher's test timed out on a busy machine

**Found by** a run of all tests under load.

**Cause.** The test waited for ten held rounds, and sent ten requests in each from its own thread. The policy holds nothing above eight requests in an iteration, so the test
passed only if the event loop woke up within a round. On one core with `SCHED_BATCH`, which prevents that, both cases timed out after 120 s.

**Fix.** The event loop itself sends eight requests in each round. The test then passed on that core. It still requires ten held rounds and the delivery of every request in order.
The product is unchanged.

**Test.** `RequestBatcherTest`.

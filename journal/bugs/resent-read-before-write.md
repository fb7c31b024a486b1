# A resent pipeline read the state after its own write

Found by an independent model tester of stock clients. go-redis sent a read of an unavailable group, a read of a mail, and a `SESSION` deletion of that mail.
After the leading `TRYAGAIN` it resent all three, and returned an empty mail without an error.

**Cause.** Only a plain write turned the leading `TRYAGAIN` into `TIMEOUT`. A request ID protects the write, but not the reads before it.

**Fix.** A write that follows a read of its slot in the pipeline is treated like a plain one for that decision.

**Cost.** Such a pipeline is no longer retried by go-redis itself. A library that resends after a lost connection still repeats its reads, as with Redis.

**Test.** `PipelineFailureTest.doesNotBeginWithTryAgainIfAResentReadWouldSeeALaterWrite`.

**Replaced** in 0.3.0; see [ordered commands wait](../ordered-commands-wait.md).

# A slow `CALL` that read a changing key never succeeded

**Found by** a review of the tests. The expected failure had been replaced by a test of an ordered command, which waits. All three libraries use `CALL`.

**Cause.** The router answers `TRYAGAIN` after its request timeout. The node kept the late result for a retry, but only while its rows were unchanged, because the retry looked like a new read.

**Fix.** From its first retry on, a library gives a read a random ID. A node returns a kept result, with its own sequence, to a request with the same ID and arguments: that execution began after the call did.
A router joins no other fresh read to such a request. An ID in each first attempt would save one execution, but would lengthen every read.

**Cost.** One field of a request. The libraries of 0.3.0 send no ID, and a retry that reaches another member runs again.

**Test.** `LongCommandTest.slowCallOfAConstantlyChangingKeySucceeds`. Its former attempts had no ID, and so were five reads that each had to see the write before it, which no server can answer in time.
The simulator's `FreshRead` now dates a request with an ID from the first one with that ID.

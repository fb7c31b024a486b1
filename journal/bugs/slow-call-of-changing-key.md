# A slow `CALL` that reads a changing key never succeeds (open)

**Found by** a review of the tests. The expected failure had been replaced by a test of an ordered command, which waits. All three libraries use `CALL`.

**Cause.** The router answers `TRYAGAIN` after its request timeout. The node keeps the late result for a retry, but only while its rows are unchanged, because the retry looks like a new read.

**No fix was tried.** A retry would have to name its first attempt, as a write does.

**Test.** `LongCommandTest.slowCallOfAConstantlyChangingKeySucceeds`, an expected failure.

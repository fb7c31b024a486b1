# Finished commands filled a router's heap

**Found by** `CommandLimitsTest`, on a machine with enough cores for eight event loops.

**Symptom.** After `HMGET`s of a million fields on twelve connections, the next large reply ended the router with `OutOfMemoryError`.

**Cause.** Each loop's `ReplySizeEstimator` cached its last command, which no budget counted. Eight such commands left 243 MB of live objects in an idle router.

**Fix.** The cache is removed. A first fix cached reads of at most 16 arguments, and an independent model tester of the clients then ended a router with 16 event loops by
read-only transactions with guards of 8 MB.

**Test.** `ReplySizeEstimatorTest.retainsNoLargeCommand`.

# Finished commands filled a router's heap

**Found by** `CommandLimitsTest`, on a machine with enough cores for eight event loops.

**Symptom.** After `HMGET`s of a million fields on twelve connections, the next large reply ended the router with `OutOfMemoryError`.

**Cause.** Each loop's `ReplySizeEstimator` cached its last command, which no budget counted. Eight such commands left 243 MB of live objects in an idle router.

**Fix.** Only reads of at most 16 arguments are cached. The same commands leave 21 MB.

**Test.** `ReplySizeEstimatorTest.retainsNoLargeCommand`.

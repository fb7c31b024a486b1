# An unlock ran behind a transaction whose save was evicted

**Found by** an independent model tester's reading, and then shown on a router with a fake node. It was never released.

**Symptom.** A client paused inside a large `SET` of a `MULTI`, which got `CLUSTERDOWN`. It then sent `EXEC` and its unlock together. `EXEC` got `EXECABORT`, and the unlock ran.

**Cause.** An evicted request aborted its transaction like a syntax error, which stops no later write. Only the eviction of the queued commands counted as a skip.

**Fix.** Both skip the transaction, so its `EXEC` gets `CLUSTERDOWN`, and so do the writes that have arrived behind it.

**Test.** `ConnectionLifetimeTest.skipsTheUnlockBehindATransactionWhoseIncompleteSaveWasEvicted`.

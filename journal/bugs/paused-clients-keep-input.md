# No eviction freed a paused client's input, or the replies behind its oldest command

**Found by** a fixer's reading of the code, and shown in tests of the router. It was never released.

**Symptom.** A client that had written and then stopped reading kept its credit through every eviction, so a few hundred of them could fill the pool.

**Cause.** An eviction refused queued input only above 512 KiB. And a started command that lacked credit for its reply waited until its client had read the earlier ones, so the finished replies behind it never reached the output, which an eviction spills.

**Fix.** An eviction moves all queued input to a temporary file, and lets the oldest command finish with required credit.

**Tests.** `ConnectionLifetimeTest.evictionMovesTheQueuedInputOfAPausedClientToAFile` and `PausedGroupCreditTest.evictionReleasesTheRepliesBehindACommandThatWaitsForItsPausedClient`.

# Pipelines of small MGETs were refused

Found by an independent model tester of the router. With 50 connections and 128 shards, 1,092 of 15,000 met the limit on requests in flight.

**Cause.** The pipeline window counted a command once, and that limit counted each shard's part.

**Fix.** The window counts the parts. Each connection may still start one command, so enough connections can reach the limit.

**A regression.** A model tester of this fix showed that 150 `MGET`s which waited for a failed group made another pipeline take 190 ms instead of 12.
Answered parts stayed counted, and filled the half that is reserved for short pipelines. Each part is now released at its reply, and a pipeline of few parts is
limited only by the number of commands.

**Tests.** `RefusalTest.slowsDownPipelinesOfReadsThatSpanManyShards`, `SharedWindowTest`.

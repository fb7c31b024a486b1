# Pipelines of small MGETs were refused

Found by an independent model tester of the router. With 50 connections and 128 shards, 1,092 of 15,000 met the limit on requests in flight.

**Cause.** The pipeline window counted a command once, and that limit counted each shard's part.

**Fix.** The window counts the parts. Each connection may still start one command, so enough connections can reach the limit.

**Test.** `RefusalTest.slowsDownPipelinesOfReadsThatSpanManyShards`.

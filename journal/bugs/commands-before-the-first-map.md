# A restarted router answered with errors

Found by an independent model tester of operations: a client that reconnected to a restarting router got `TRYAGAIN` in 10 of 10 restarts.

**Cause.** The client port opens before the shard map arrives.

**Fix.** Data commands wait for the map. The first attempt let each one wait for a request timeout, so a router without coordinators kept every client
from trying another. Now only the request timeout after the first such command is used. `MULTIPLEX` never waits. There is no other cost.

**Tests.** `RefusalTest.holdsACommandUntilTheFirstShardMap`, `runsTheHeldCommandsOnceTheShardMapArrives`.

# Refusals without a shard map were not counted

Found by an independent model tester of deployments. Such a router failed every request, and no alert fired.

**Cause.** The refusal preceded every counter.

**Fix.** It counts in `shardgate_router_errors_total`.

**Test.** `RefusalTest.countsRefusalsWithoutAShardMap`.

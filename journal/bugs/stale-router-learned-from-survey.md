# A stale router of the benchmark got its route without a refusal

**Found by** CI, in `BenchScenarioTest.recoversStaleRoutersFromRefusals`.

**Symptom.** In the round "new primary" of `bench stale-routers`, neither the stale router nor a storage node counted a refusal. At a load average of 170,
2 of 40 such rounds failed.

**Cause.** The scenario was wrong, and no stale write was accepted. `FAULT HOLDMAP ON` holds back only the map updates. In both failed rounds, the coordinator
surveyed the routers, the held router asked the members for their route, and it knew the new primary before its first write. A refusal that takes more
than 100 ms also comes too late, because the router then probes the other members.

**Fix.** The rounds that expect a refusal use `FAULT HOLDMAP STRICT`, with which a router learns routes only from the stale-route refusals of its requests. The purchases that
precede a change now follow the hold, which another event loop applies asynchronously. The checks are unchanged, and the rounds with a killed primary still use `ON`.

**Test.** `ShardMapTest.learnsOnlyFromTheStaleRouteRefusalOfARequestWhileARefusalIsRequired`. A patched scenario forced each schedule five times:

| Schedule after the change | Failed with `ON` | Failed with `STRICT` |
|---|---|---|
| A switchover, then a survey from `node check-stop` | 5 | 0 |
| A switchover, then the former primary paused for 300 ms | 5 | 0 |
| A move, then the former primary paused for 300 ms | 5 | 0 |

**Rejected.** Ignoring only the surveys leaves the probes.

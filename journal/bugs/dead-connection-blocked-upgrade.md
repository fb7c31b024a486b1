# The connections of a lost host blocked `cluster upgrade`

**Found by** an independent model tester of upgrades, on real processes. Release 0.3.0 did not count the connections of storage nodes.

**Symptom.** After a host of 0.3.0 had lost power and returned with the new release, the command named routers of the earlier release for up to ten minutes.

**Cause.** [The check](upgrade-overlooks-routers.md) counts every accepted connection, and only TCP's keep-alive ended an idle one.

**Fix.** If only connections are outdated, the coordinator and the storage nodes write to them, and the command waits 4.5 s before it refuses. A returned host resets
the connection, and the user timeout ends that of an absent one. A paused router's kernel acknowledges the write, so it still counts. A shorter keep-alive
for earlier releases was rejected, because it would apply to a whole fleet during its upgrade.

**Cost.** That refusal takes 4.5 s. A router that is cut off from all processes for that time counts as stopped, and exits when it returns.

**Tests.** `FormatLevelTest.ignoresTheConnectionsOfAnEarlierRouterWhoseHostHasLostPower` and `ServerIdentityTest.probesTheConnectionOfAnEarlierRelease`.

# An upgrade right after an election ended the routers of the earlier release

**Found by** an independent model tester of upgrades.

**Symptom.** `cluster upgrade` raised the level although every router ran the earlier release, and all of them exited. It needed an election just before
the command, or routers that were paused during one.

**Cause.** The elected coordinator knew only the routers that had subscribed to it.

**Fix.** Every handshake already carries the client's newest level. Storage nodes now report the lowest one of their connections, and the elected coordinator checks its own
connections too, which covers paused and cut-off routers. An idle router may have no connection to a node, so the command also stays pending during the first 5.5 s after
an election. That timer costs only availability. Waiting alone was rejected: a paused router never subscribes.

A router that has no connection to any storage node or to the elected coordinator is not seen, like a stopped one. It serves nobody then.

**Cost.** One optional heartbeat field. The connection of a dead host [blocked the upgrade](dead-connection-blocked-upgrade.md) at first.

**Tests.** `FormatLevelTest.refusesBesideAnEarlierRouterThatIsPausedDuringAnElection` and `refusesBesideAnIdleEarlierRouterThatFindsTheElectedCoordinatorLate`.

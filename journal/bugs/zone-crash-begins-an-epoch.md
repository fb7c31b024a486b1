# One zone's crash began a metadata epoch with an external ZooKeeper

**Found by** an independent model tester of failover, on real processes.

**Symptom.** With `--zookeeper`, a primary was killed together with the ZooKeeper server of the elected coordinator, and its group waited for `group resume`. If the intact follower and
the ensemble's leader were killed during a rebuild, the group waited for `group recover`.

**Cause.** The only evidence for the epoch was an open connection. A new epoch voids each group's confirmation, which then needed the lost member.

**Fix.** From format level 5, the coordinators [witness each write](../metadata-epoch.md#witnesses-of-each-write); that page has the cost. Below it, a winner without its connection yields to a candidate that may have one, which
does not help if the ensemble has lost its leader.

**Below level 5** this is a [limit](../../docs/promises.md#availability). Witnesses cannot help while a coordinator may be rolled back to 0.3.0. Let two coordinators lose their connections, and the third restart as 0.3.0, list a clone, and fail. The
ensemble is then restored. The two have the inputs of the zone's crash, and only the raised level excludes that writer.

Another model tried to refute that, and failed:

| Attempt | Why it fails |
|---|---|
| Use witnesses once all coordinators are upgraded, and keep 0.3.0 from winning with a node at the head of the election | After a rollback of all coordinators at once, nobody would delete that node |
| Compare the ensemble's transaction ID with the last one that each coordinator has seen | The snapshot can be from just then |
| Let the two followers confirm the group | They have the reports of [a superseded process](../group-confirmation.md#a-superseded-process-that-still-runs) |

`EpochBeforeUpgradeTest` has both safe ways, `group resume` and the upgrade.

**Tests.** `ExternalEnsembleEpochTest`, `ZoneFaultTest`, and the invariant `EpochEndsForCause` of every simulation.

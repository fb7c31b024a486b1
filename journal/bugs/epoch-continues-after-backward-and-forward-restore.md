# An epoch continued after a restore backward and forward

**Found by** the simulator: seed 7200437 at commit de723cf0 broke `EpochKeepsWrites`. No release had it, and no lost write was shown.

**Symptom.** Just after `cluster upgrade`, all coordinators stopped, and the metadata was restored to level 4. One coordinator started, and began an epoch alone. A further restore returned the last witnessed
write, and the other two continued its epoch.

**Cause.** An election below level 5 involved no witness. The stopped coordinators' records therefore still vouched for the former epoch.

**Fix.** Such an election first enrolls a majority of the witnesses in an epoch that nobody uses (`WitnessedSession.createReset`). They take new IDs, so no earlier list has a majority.

| Attempt | Why it fails |
|---|---|
| Use witnesses if the winner's own record shows level 5 | The winner may have rebooted |
| Enroll them in the epoch that the election starts | Their answers would be ahead of the first request after the upgrade |
| Always wait for a majority | Release 0.3.0 runs no witness, so a rolling upgrade would stop |

The step is therefore omitted beside a candidate of an earlier release, which could also win and act by itself. After `cluster upgrade`, which cannot be undone, no such process may run.
It is also omitted on empty metadata, so that a new cluster's first coordinator is elected alone. There the first heartbeat of an upgraded group raises the level, which needs the witnesses, before any member is admitted.

**Cost.** Below level 5, an election that starts an epoch makes two more writes. With `--zookeeper`, it needs two of three coordinators, as at level 5. If the candidates of 0.3.0 appear only after its read, it repeats after 10 s.
On lost metadata, the last coordinator that does not support the members' level keeps running, unelected, instead of exiting.

**Tests.** `EpochBeforeUpgradeTest.coordinatorThatRunsAloneOnMetadataFromBeforeTheUpgradeDoesNotAct`, and `ExternalEnsembleEpochTest.electionOnMetadataFromBeforeTheUpgradeWaitsForASecondCoordinator` on a real ZooKeeper.

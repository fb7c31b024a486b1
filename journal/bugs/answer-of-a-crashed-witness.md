# The answer of a crashed coordinator outlived its reboot

**Found by** an independent model tester of the metadata epoch, on real processes, and by the simulator's seed 7024800 at 8feaf65e.

**Symptom.** With `--zookeeper`, one zone rebooted, and `status` listed no problem. A second later the primary's zone crashed, an epoch began, and the group waited for `group resume`. In the seed, a coordinator rebooted twice
while another was paused, and the election began an epoch without waiting for that one.

**Cause.** A witness's answer lasts until its session expires. The writer kept the dead ID listed for that time, and an election counted two answers of one coordinator as two coordinators.

**Fix.** An answer's name includes its coordinator's address, and a process deletes the answers of that address before its first one. A running duplicate only publishes its answer again.

Replacing whichever listed witness has not recorded the last write was rejected: an idle cluster has no write, and a fourth process would change the list at each one.

**Cost.** None. The rebooted coordinator still counts only once it has connected and been listed, which takes a few ZooKeeper commits.

**Rerun.** The tester's script needed no operator in 7 of 7 crashes, and its control in 2 of 2. Writes resumed after 4 to 5 s, or after 15 to 16 s. With `syncLimit=2` instead of 5, the slow cases took 10 s, and were those
whose zone had ZooKeeper's leader. That delay is the ensemble's own.

**Tests.** `ExternalEnsembleEpochTest.rebootedCoordinatorIsListedWhileTheSessionOfItsPredecessorLasts`, `ZoneFaultTest.zoneCrashJustAfterTheRebootOfAnotherStartsNoEpoch` and `electionWaitsForAPausedWitnessWhileAnotherRebootsTwice`.

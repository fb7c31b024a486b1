# Coordinators that returned to their former directories continued an old epoch

**Found by** a model's review of the continuity records, and repeated by an independent model tester.

**Symptom.** Two coordinators ran on copies at new paths through a failover, and then returned to their former paths. They continued the former metadata epoch, and a deposed primary served an older value.

**Cause.** The record of the former path still matched the former directory, although its member had acknowledged more since.

**Fix.** A coordinator's record belongs to its advertised address and its path. A start deletes the closed records that share either with it, and that of release 0.3.0.

The first design gave each directory a random ID. It was dropped before it was built: a member that runs on an empty directory and then returns to its former one would find that ID's record intact,
which the lookup by path had detected. Renaming the record of 0.3.0 was rejected too, because that may be the stale one.

**Cost.** A coordinator's first start with this release, and its first after a rollback, counts as a reboot.

**Tests.** `MemberContinuityTest.returnToAFormerDirectoryStartsANewEpoch`, `ContinuityDirectoryTest.coordinatorDeletesTheRecordsThatItOutdates` and `coordinatorSharesNoProofWithThePreviousRelease`.

## Across hosts

A coordinator cannot reach the record on its former host, and that host has the state of a pause. We argued that no fix exists. Another model refuted that: the argument compared only the
coordinators' inputs. The moved coordinators begin an epoch, and change nothing in a group until its members have confirmed it. Those include the primary, or are all three.

**Invariant.** No member that has confirmed an epoch acts on a member list of an earlier one.

**Fix.** The confirming members first store a new range of list versions, with the message that empty coordinators already used. Their reports then void the confirmation of any earlier epoch.

| Attempt | Why it fails |
|---|---|
| Report the epoch's ID in heartbeats | IDs have no order, so a member that was only down would void a confirmation. A deposed primary that reaches no coordinator also takes lists from its follower. |
| Let only joined members store the range | A restarted primary confirms before it joins (`restartedPrimaryShowsTheLaterEpoch`) |
| Only void the confirmation | The old disk may have joined before the primary reported. The merged list then lets the two commit, so it must revoke that join. |

On real processes, with the former records put back, release 0.3.0 served the older value, and this one continued the former epoch and refused the read (one run each).

**Cost.** A confirmation takes one more metadata write, and one write of each member file. A primary that fails within that time leaves its group unconfirmed. Members of 0.3.0 keep the range only in memory.

## After an operator's command

`group resume` and `group recover` confirm a group without its primary, which then knows of no later epoch. After the coordinators' return, that primary and an old or empty disk lost the later writes.
They have the inputs of a run in which the coordinators only restarted while one follower was down and the other lost its disk, so we argued that no fix exists. Another model refuted that: no promise
requires that this run of three faults resumes.

**Invariant.** After a restart of most coordinators, no process joins a group or is appointed until two members have reported that have forgotten nothing, or the group is confirmed as in a new epoch.

**Fix.** Each write lists the coordinators' processes. An election without a majority of them takes a new uptime ID, which suspends every confirmation. Two members on listed disks renew it if
each has kept running or continues its complete log. An operator's command needs two members too, so one of them reports the later range.

| Attempt | Why it fails |
|---|---|
| Start an epoch at such a restart | A power loss beside a dead member would need an operator even with permanent records |
| Suspend the confirmations at every election | The reboot of a host with the elected coordinator and a follower, beside a dead member, would need an operator |
| Accept one coordinator that has kept running | It may have been cut off throughout |
| Change the list of processes in one write | A paused writer on a restored ZooKeeper could list a returned process on an outdated answer |
| Refuse the commands while the coordinators are on other hosts | A primary that is lost for good would stop its group forever |

Below level 5, and with fewer than three coordinators, the probes carry a second ID for this. With an external ZooKeeper, a restart starts an epoch there anyway.

**Cost.** If most coordinators restart at once while one member is down or blank and another lacks its record, the group waits for the first or for an operator.
A coordinator's restart adds two metadata writes. An election beside a restarted coordinator waits for the third one's answer, and below level 5 for 10 s if that one is dead.

**Open regression.** While even one coordinator runs 0.3.0, an election can count as such a restart. That release stores the epoch without its uptime, so its successor finds no listed process and takes a new uptime ID.
An independent model tester found this on real processes: one member was down and excluded, and the host with the elected coordinator of 0.3.0 and a follower rebooted. The epoch continued and the primary kept running,
but the group waited for `group resume`. A build from before this fix took writes 2.8 s after the boot. By reading, the same follows if an upgraded elected coordinator fails and the third runs 0.3.0, whose probes have no process ID.
Nothing is lost. No fix has been tried, because the wait is a cost of the fix for lost writes. The safe step is to upgrade the coordinators while all members run.

**Limit.** If a follower also returns to its former directory and record, every running process has the input of its restart with the coordinators, beside a dead member. That run must continue, as after
a power loss with permanent records. The second model found no refutation, so this is a [limit](../../docs/promises.md#for-operators). Each such record must be deleted.

**Still open.** The second model argued in the same way for two further runs. The independent tester tried to refute both, by reasoning only:

| The later writes are lost if | The run with the same input | The tester's verdict |
|---|---|---|
| A forced recovery has given up two members, which still run or have their records | The coordinators have restarted beside a dead member | Not refuted. Two such members that still run commit without any coordinator, and share no process with the later term. With their records, the input is that of a power loss with permanent records beside a dead member, which must continue. |
| The former coordinators have kept running beside their copies | One follower is dead and excluded, and the other reboots slowly | The first argument was too weak, but the conclusion holds with this run, which the tester supplied |

The first argument for the second row compared a partition of the coordinators that ends while a follower reboots beside a dead member. No promise requires that those three faults resume, so a coordinator could take
a new uptime ID after it has lost its quorum. That does not help if the former coordinators keep their quorum and reach the primary, which has excluded one follower. The copies run `group resume` with both followers, and the
follower that was not excluded then returns on a disk from the time of the cut, without a record. The former coordinators have the input of the run in the table, which is promised to continue.

A third model, which wrote none of these arguments, then ran both rows. For the first, it varied the coordinators, the two members and the routers in 24 simulations:

| The two members | Coordinators with their former records | Coordinators on old disks, without records | Coordinators that have lost nothing |
|---|---|---|---|
| Keep running | Older value | Older value | `CLUSTERDOWN` |
| Restart with their records | Older value | `CLUSTERDOWN` | `CLUSTERDOWN` |
| One or both lose their records | `CLUSTERDOWN` | `CLUSTERDOWN` | `CLUSTERDOWN` |

The older value came from routers that had restarted, and from those that had not. A token of the later history got `BADTOKEN`. After `CLUSTERDOWN`, the return of the recovered members always restored the later value.
After the older value, it had three outcomes: the later history replaced a write of the former one, the group stopped and named the directory to archive, or the former history continued beside an unverified member.

The second row ran on real processes, once each way. The primary was paused while the copies ran, and one follower returned on its old disk without a record. With the originals running throughout, a fresh read returned the older value.
With the originals stopped before the copies started, it got `CLUSTERDOWN`.

| Attempt | Verdict |
|---|---|
| Let a router that has seen the later term refuse the former route | **Refutes the argument for such a router**, whose input differs from that of a restart. It is not built, and stays a known issue. A router takes any route from a later election, because directories that are copied back take terms back. It would need a new message that tells the two apart, and the coordinator would have to stop a serving group on a router's report, where it now only allocates a later term. Restarted routers would still serve the older value until that report. |
| Void every confirmation once any group reports a later range | It needs a second group, and races with the first join. A primary that has kept running needs no confirmation to serve. |
| Store each recovery in the coordinators' records | It helps only if old disks return beside current records, and a new or rebooted host has none |
| Publish no route after the coordinators' restart until all three members report | A router that was cut off with the two members keeps its route. Each such restart beside a dead member would cut new routers off. |
| Let the members serve only under a coordinator's lease, and the recovery wait for its end | The returned coordinators renew it. Safety would depend on time, and groups would stop with the coordinators. |
| Let no follower without a record join beside an absent member | It stops the second row's run, but not one with the record. Each reboot beside a dead member would need `group resume`, which loses the same writes. |
| Let the copies refuse `group resume` | They have the input of coordinators whose former hosts are lost for good, like the primary |

Without a process that has seen the later term, the argument therefore holds for both rows. etcd 3.4.16 behaves the same: after `--force-new-cluster` on one of three members and a later write there,
the two paused members continued, returned the older value to a linearizable read, and acknowledged a write.

**Tests.** `FormerCoordinatorHostsTest` at levels 5 and 4. The safe ways are `deletionOfTheCoordinatorsRecordsStopsAFollowerThatReturnsWithItsOwn`, `twoMembersThatARecoveryHasGivenUpDoNotServeWithoutTheirRecords`,
and for the copies `primaryThatAnOperatorHasReplacedGainsNoFollower`. The router's refusal [was built later](router-followed-a-map-behind-a-recovery.md).
`WitnessedSessionTest`, `MemberContinuityTest` and
`ExternalEnsembleEpochTest` check the uptime ID, and `metadata_epoch.toml` has nine mutants. `ElectionDuringUpgradeTest.rebootBesideADeadMemberNeedsNoOperator` is expected to fail; the other tests of that class check the safe step and `group resume`.

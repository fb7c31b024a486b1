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

**Still open.** `group resume` and `group recover` confirm a group without its primary, which then knows of no later epoch. After the coordinators' return, that primary and an empty disk have the inputs
of a run in which the coordinators only restarted while one follower was down and the other lost its disk. That run resumes today. Voiding every confirmation unless a majority of the coordinators has kept running would
stop both runs. It was not built: it needs a second list of witnesses, one for each process, and would still miss a member that returns to its former host too.

**Tests.** `FormerCoordinatorHostsTest`, whose case with an operator is expected to fail, and four mutants in `metadata_epoch.toml`.

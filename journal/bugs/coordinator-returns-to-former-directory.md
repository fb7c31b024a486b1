# Coordinators that returned to their former directories continued an old epoch

**Found by** a model's review of the continuity records, and repeated by an independent model tester.

**Symptom.** Two coordinators ran on copies at new paths through a failover, and then returned to their former paths. They continued the former metadata epoch, and a deposed primary served an older value.

**Cause.** The record of the former path still matched the former directory, although its member had acknowledged more since.

**Fix.** A coordinator's record belongs to its advertised address and its path. A start deletes the closed records that share either with it, and that of release 0.3.0.

The first design gave each directory a random ID. It was dropped before it was built: a member that runs on an empty directory and then returns to its former one would find that ID's record intact,
which the lookup by path had detected. Renaming the record of 0.3.0 was rejected too, because that may be the stale one.

**Cost.** A coordinator's first start with this release, and its first after a rollback, counts as a reboot.

**Across hosts.** A coordinator that moves to another host and returns to its former directory still continues the old epoch, as a variant of the test showed. It cannot reach the former host's record, and
that host has the state of a pause. This is the limit of a [restored record](restarts-that-look-like-restores.md): the operator must delete the records on a host that a process has left, which the test covers.

**Tests.** `MemberContinuityTest.returnToAFormerDirectoryStartsANewEpoch`, `ContinuityDirectoryTest.coordinatorDeletesTheRecordsThatItOutdates` and `coordinatorSharesNoProofWithThePreviousRelease`.

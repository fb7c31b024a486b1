# A member's return to its current disk did not end the outage of an old one

**Found by** an independent model tester of the failover rules.

**Symptom.** The primary was down, and a follower started once on an old disk. After its restart on the current disk, the group still waited for an operator.

**Cause.** The start on the old disk overwrote the continuity record with a new ID, and its join voided the coordinator's proof.

**Rejected.** The tester proposed to keep the ID and the proof for a process with a missing entry. `isComplete` never compared the ID, so the old disk itself would have been appointed.

**Fix.** A process that cannot continue its record leaves it unchanged until its first log write, which precedes any acknowledgement, and reports the retained ID. The coordinator keeps the proof for such
a process, and takes a log as complete only with the proof's own ID. That needs format level 5, because a coordinator of 0.3.0 would apply the kept proof to the old disk.

An old disk at another path or on another host still voids the proof. It does not hold the record, so nothing would outdate that record once it acknowledges entries.

**Tests.** `UnattendedResumeTest.memberReturnsOnItsCurrentDiskAfterAStartOnAnOldOne`, two cases of `ContinuityRecordTest` with two mutants, and `CompleteLogChecker` in every simulation.

# An old and an empty disk beside old metadata lost a write

**Found by** a model's review of the journal, and repeated by an independent model tester.

**Symptom.** A later term had acknowledged a write without the cut-off primary. The coordinators and one member returned to snapshots, and the other member's disk was empty. The deposed primary served the older value.

**Cause.** Two listed disks and any running third process confirmed a group. The empty disk had replaced the only one that showed the later term.

**Failed attempt.** Requiring three listed disks closed the loss, but every power loss during a rebuild then needed an operator: 16 cases of `ReplacementFaultMatrixTest` failed.

**Fix.** The metadata notes the disk of each blank process. The third report must be from the listed disk or from that one, and a blank one must know no later term. A disk that is
lost afterwards has another ID.

**Regression.** At first the blank disk's log end also had to be behind. An independent model tester cut the power under load, which left the last batch only on that disk, and the group waited.
The condition protected nothing. A disk that still calls itself blank has answered no fence as a member, so it can have counted only in a term whose other current log does not exclude it, and
no log is then appointed unless it is complete (`UnattendedResumeTest.powerLossInARebuildLeavesTheLastBatchOnlyOnTheBlankDisk`).

**Cost.** In a new epoch, a member that has lost its disk counts as down until the group is confirmed. That is affordable only because [one zone's fault begins no epoch](zone-crash-begins-an-epoch.md).

**Before the first join.** An empty disk stored its ID only with its first join, and a power loss before that must need no operator. Any disk therefore counted beside metadata from that interval, and beside a spare that had
not joined yet, which lost the write again. A directory now stores an ID at its first start, and the metadata notes it when it assigns the disk.

Storing the disk ID itself at that start was rejected. A copy from before the first join would then pass for the listed disk, with an empty log, and two such copies would outvote
a lagging member. The cost is one small file. A member of 0.3.0 has no such ID, so its group waits after a power loss in that interval.

**Tests.** `HostSnapshotTest`, and `UnattendedResumeTest.powerLossPrecedesTheFirstJoinOfAnEmptyDisk`.

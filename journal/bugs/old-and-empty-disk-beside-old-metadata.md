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

**Still open.** An empty disk stores its ID with its first join. A power loss between its assignment and that join looks like the loss of that disk, and must need no operator, so any disk counts
beside metadata from that interval. Closing it needs an ID that every directory stores at its first start.

**Tests.** `HostSnapshotTest`, of which `snapshotsFromTheFirstJoinOfAnEmptyDiskLoseNoWriteIfThatDiskIsLostToo` is expected to fail.

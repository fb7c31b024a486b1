# Three restarts that no rule can tell from a restore

**Found by** models' reviews of the journal, and repeated by an independent model tester. A model that reviewed the design argued that no fix exists. Another model tried to refute each argument, and failed.
All three are now [limits](../../docs/promises.md#limits). A is the primary, and B and C are its followers.

## A snapshot that includes the continuity volume

**Symptom.** C was excluded. A and B acknowledged a write and stopped before a coordinator heard of it. B returned from a snapshot of both volumes, and the group served the older value.

**Argument.** If B had lost power at the time of the snapshot, B, C and the coordinators would have the same state, and the write would not exist. Resuming in that run is the only purpose of a permanent record.

| Attempt | Why it fails |
|---|---|
| Bind the record to the boot ID | That is the default on tmpfs |
| Bind it to the volume's serial, or to a VM generation ID | A rollback in place keeps the serial, and a storage system's rollback changes no generation ID |
| Accept only a record that a clean shutdown has marked | A snapshot of a stopped host has the mark, and a power loss lacks it |
| Compare the record's time with the last heartbeat | Both runs have the same last heartbeat |
| Store the commit floor before each acknowledgement | Writes would need the coordinators, and a further round trip |

Three servers of ZooKeeper 3.9.6 also returned the older value after these steps, in one run.

**Result.** Permanent records stay off by default, and the manual warns against them on such hosts. `HostSnapshotTest.restoredHostWithoutItsRecordsWaitsForThePrimary` tests both safe ways: the
default location, and deleting restored records. It replaces the expected failure.

## A power loss beside an excluded member

**Symptom.** C was down and excluded. After a power loss of all other hosts, the group waited for `group resume`.

**Argument.** Let A's host lose power as B's host and the coordinators are snapshotted. C returns, and commits with B in a new term. C fails, the snapshots are restored, and A boots. Every running
host now has the state of a power loss.

| Attempt | Why it fails |
|---|---|
| Readmit C only beside both A and B | The crash of A just after C's return would need an operator, although only one member is down |
| Trust the metadata if all three coordinators return with disks | A snapshot of all their hosts passes, so old metadata and one old member would lose writes again. With a coordinator on C's host, it would not help at all. |
| Make permanent records the default | That gives every cluster the loss above |

**Result.** The group waits. `HostSnapshotTest.restoredHostBesideOneThatMissedATermWaitsForTheExcludedMember` is the harmful run. `UnattendedResumeTest.powerLossBesideAnExcludedMember` is the harmless one, with
`group resume` and with permanent records.

## A primary that is lost while two coordinators reboot

**Symptom.** Two verified followers waited for `group resume`.

**Argument.** Let B, C and the third coordinator be cut off as the two others are snapshotted. A clone of B joins, and commits with A. Both fail, and the snapshots are restored. B, C and all coordinators
have the state of the harmless run.

| Attempt | Why it fails |
|---|---|
| Both other members store a successor before it counts | The reboot of B beside a C that has just failed would wait |
| Either both other members or all three coordinators store it | The reboot of B would wait after the loss of a zone with C and a coordinator |
| Exempt a successor at the same address | A clone can have the same name, as when a scheduler replaces an unreachable host |

A and the clone cannot tell their run from those reboots. So each rule only moves the wait to a fault of no more hosts.

**Result.** The group waits. `GroupConfirmationTest.supersededProcessThatStillRunsDoesNotConfirmTheGroup` is the harmful run, and `UnattendedResumeTest.primaryIsLostWhileTwoCoordinatorsReboot` the harmless one, in both safe ways.

## The same, while one coordinator is lost and another reboots

**Argument.** Let B, C and the third coordinator be cut off. The other two list a clone of B, which commits with A. A, the clone and one coordinator fail, and the other returns from a snapshot without its record. B, C and
both running coordinators have the state of the harmless run. A third model tried to refute this:

| Attempt | Why it fails |
|---|---|
| Let the third coordinator record each write too | Being cut off looks like being down, and one coordinator may be down |
| Trust the rebooted coordinator's disk | One old disk would undo metadata unnoticed |
| Let the members witness the list, as they do [for epochs](coordinator-returns-to-former-directory.md#across-hosts) | A and the clone have the inputs of B's reboot beside an excluded C, which must resume. They share no process with B and C. |
| Use the primary's closed connections as evidence that it ran until the fault | They close in the same way once the partition ends |

**Result.** The group waits. `UnattendedResumeTest.primaryIsLostWithTheElectedCoordinatorWhileAnotherReboots` tests both safe ways.

Seed 5109321 at adc595ef is the same kind of limit: two restarted members beside a lost disk, in a new epoch. Its metadata listed neither of their disks, so `group resume`, which the simulated operator chose, was refused. It now
runs `group recover` there, as `status` advises (`UnattendedResumeTest.forcedRecoveryKeepsTheWritesOfDisksThatOldMetadataLacks`).

**Review of seed 5109321.** An independent model confirmed that the group must wait: if one member is cut off, the others commit in a later term, one of them and the metadata return to snapshots, and the third
loses its disk, the reports are the same. Nothing shows that it needs `group recover` instead of `group resume`, so that part is a known issue (`UnattendedResumeTest.operatorResumesAGroupWhoseDisksOldMetadataLacks`).

# Several fault tests had become weaker

**Found by** an independent model's review of the changes since 48bf49c7.

| Check | Had become | Is now |
|---|---|---|
| A late exclusion | Only withheld the simulated operator | Fails the run, for silent followers too (`TimelyExclusion`) |
| A stopped group | Excused if the last term lacked the exclusion, as after a clean stop | Excused only if no exclusion had committed since the member was last usable, or the metadata was rolled back |
| Its forced recovery | Checked only by clients | Must also keep the whole committed log (`RecoveryKeepsCommits`) |
| `RecoveryWithSnapshotTest` | Forced a recovery after a lost disk | Also has a lost disk without an operator. The forced case asserts the double fault, and then completes the move. |
| `RecoveryFixture` | Accepted an absent group | Requires the group |
| `RecoverySimulation` | Accepted a ready member | Waits for its verification |
| `MoveCopyTest` | Had a constant sync delay | `MoveCopyRateTest` has the former set-up. Random disk outliers failed 1 of 60 seeds, so it runs 20: all must slow down, and 16 must keep their rate before that. |

The second needed a fix of the system: `exclusion-across-terms.md`. Mutants in `exclusion.toml` show the first.

## A second review

| Check | Had become | Is now |
|---|---|---|
| `CommitWithBlankMember` | Removed two guards | Two mutants, each caught alone. The first guard keeps a blank member from committing the start of a term, the second from being readmitted (`ReadmitBlankMember`). |
| `IgnoreLaterAppointment` | Was caught only by a unit test, because the commit floor hid it | Is caught by `CommitSetTest` again, which withholds the floor |
| `AppointUnverifiedMember` | Covered a rule with a new exception | Has two more mutants for that exception |
| `RebuildTest` | Did not commit through an unfinished rebuild | Runs both former schedules. Every write must fail while the copy is stalled, and take effect once when it is retried after the primary's fault. |
| `RecoveryWithSnapshotTest` | Forced a recovery in its two former schedules | That recovery must be advised by the status, and keep the longest log whole |

The last two former expectations cannot be met safely.

**No write may commit through a member without its stores.** Let the other follower's host be destroyed just after its last message. The primary has then received
exactly what it receives from one that is slow or will restart, so it acknowledges the same writes. The loss of the primary alone now leaves a log without the store that it
continues, which breaks P1. [Real processes showed that loss](commits-without-a-store.md).

**No primary may be appointed after a disk is lost and the primary restarts before the exclusion.** Let a write commit on the primary and on the disk that is then lost,
and let the primary return without its last batch. All three members and the coordinators are in the same state as in a schedule without that write. A rule that resumes
there loses it here, silently. `LostDiskTest.blankFollowerDoesNotConfirmThePrimarysOldDisk` holds such a write.

## After the write witnesses

| Check | Had become | Is now |
|---|---|---|
| `BlockedGroups` | Excused a wait beside any blank member in a new epoch | Excuses none if two listed disks run beside the disk on which the metadata has granted the join. It takes that from the messages, not from the coordinator's note. |
| `EpochKeepsWrites` | Required only the writes on which a coordinator had acted | Also requires each write that a majority of its witnesses has recorded. An earlier write was acknowledged to nobody, and the protocol may lose it. |
| The same | Took an election's first write at level 5 for acknowledged, although it precedes the witnesses' enrollment (seed 7031030 at 81a60373) | Requires it only once they have recorded a later one. `ZoneFaultTest` has the case. |
| `SelfHealingSeedTest` | Was deleted as stale | Stays deleted. Its four seeds fail at a56bfad4, and at 8feaf65e each begins with other faults. Two of the three that needed altered stores alter none. |

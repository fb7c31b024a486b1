# A blank member's reply let a group resume without acknowledged writes

**Found by** a model's review of the fault tests, and shown on real processes by an independent model tester.

**Symptom.** Two schedules lost a write, accepted its token, and reported no problem.

1. The primary lost its disk, and one bit flipped in the last log batch of the follower that had the write. That batch was erased as a torn one.
2. The coordinators returned to old disks, and a member returned with an empty one. A stale member was appointed through the exclusion of an earlier term.

**Cause.** A blank member's reply completed "all three members", and served as the second reply that protects against old metadata. It proves neither.

**Fix.** A blank member counts in no appointment. The coordinator also keeps a commit floor, and appoints no log that ends before it, so several old
disks stop the group too. Four rules keep a restart during a rebuild from needing an operator:

- The primary excludes a blank follower at once, and in a new term together with its first entry. The first version waited for the other follower, and
  an independent model tester showed that a clean stop during a rebuild then needed `group recover`.
- A primary that has not restarted can be appointed again beside a restarted follower.
- Two restarted members suffice if they had excluded the third; see `restart-beside-an-excluded-member.md`.
- A replaced member that still runs gets its position back if no primary can be appointed without it.

That tester also showed that a primary of the previous release never excludes a blank follower. The former rule for all three members therefore applies,
with the commit floor, until the other two have served on this release. Testing only the running release missed a power loss that completes the upgrade.

**Rejected.** Distrusting only a member that has erased a torn batch would keep more availability, but a damaged salt or a zeroed block leaves no trace.

**Model check.** The identity model was allowed one old disk beside blank ones. The former rule fails in six steps. The new ones pass at four sets of
bounds, with up to 5,738,283 states. The commit floor only refuses appointments, and is not modelled.

**Cost.** These double faults now need `group recover`, which keeps every write if two current disks remain:

- One disk is lost, and another member restarts before the exclusion, as in a power loss that destroys a disk.
- One member is blank, and another stays down while a new primary is needed.

The first occurred in 94 of 800 simulator seeds, none of which lost a write or a token. The coordinator writes each active group's record every 5 s.
`GroupRecord` has a new, skippable field.

**Not fixable.** Two disks that lack only writes above the floor look like an earlier power loss. Old metadata beside one old disk gives the same
replies as a restart of the primary after an exclusion.

**Test.** `LostDiskTest`, `AppointmentRuleTest`, `OldMetadataTest` on real processes, and the mutants in `verification.toml`.

# A lost store directory ended a dispute

**Found by** an independent model tester of the fixes for disputed stores.

**Symptom.** The only correct member restarted without the shard's store, and copied a wrong one. The shard then served the wrong rows, although no operator had chosen them.
A lost disk followed by a peer's rollback to commit 48bf49c7 did the same. The search for the same mistake found three more ways: an old disk of the correct member, the archiving
of its damaged store, and the rollback and second upgrade of all members.

**Cause.** Equal digests ended a dispute unless exactly one disk ID had changed, so every unforeseen case ended it. Each member also derived the dispute from its own group
state, from which the earlier release drops it.

**Fix.** A dispute ends only on positive evidence: three equal digests, three reported disks, and at most one of the disks with which it began. If it began during an upgrade, the
upgraded members [add their disks](dispute-outlasts-its-runbook.md). `ScrubEnd` carries them, so every member reaches the same verdict. Members report their disputes to each other, also before each
replication session, and keep them in the file `lineage`, which the earlier release leaves alone. The log index of the last verdict keeps an old report from reopening a dispute.
All new fields are skippable.

**Rejected.** A record of the lost store on the member itself, because an old disk lacks that record too.

**Cost.** A dispute no longer ends by itself if the wrong digest was transient, nor while a member runs the earlier release. One that an operator resolved during a rollback of all members returns with the
next upgrade, until two upgraded members have new disks.

**Test.** In `DisputedShardTest`: `lossOfOneStoreDirectoryDoesNotEndTheDispute`, `oldDiskOfTheCorrectMemberDoesNotEndTheDispute` and `archivedQuarantineAloneDoesNotEndTheDispute`.
`DisputeUpgradeTest`, `ScrubResultTest`, and the mutants in `dispute_resolution.toml`.

**Not fixed.** The loss of two members' disks, even one after the other, still ends a dispute, because it equals the runbook's steps.

A member of commit 48bf49c7 serves a disputed shard. That binary answers from any intact store, and no message stops it for one shard. A state file that it cannot read would prevent
the rollback, but would stop all shards of the group, and would not reach a member that was never upgraded. `DisputeUpgradeTest.earlierReleaseCannotStartOnADisputedStore` is expected to fail.

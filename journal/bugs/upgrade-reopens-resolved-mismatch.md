# An upgrade reopened a resolved mismatch

**Found by** an independent model tester of disk faults, as a regression of [the rule of two rebuilds](lost-store-ends-a-dispute.md).

**Symptom.** An operator had resolved three different digests under commit 48bf49c7. After a rolling upgrade the shard was disputed, and stayed unavailable.

**Cause.** The saved group state preceded the scrub with equal digests. In the replay that entry ended nothing, because it lists no disks. The member then reported the dispute to its peers.

**Fix.** A member adds its disk to a dispute that is still open when it has caught up with the primary. A dispute without any disk has thus only been replayed. Equal digests from a primary
of the earlier release end it, and peers ignore its report.

**Rejected.** Ending it by a majority too, as the earlier release does, because a copy could then outvote the correct store.

**Cost.** The digests that the earlier release found equal are trusted, however they became equal.

**Test.** In `ScrubResultTest`: `replayEndsAMismatchThatAnEarlierReleaseHasResolved`, `reportOfAReplayedMismatchOpensNoDispute` and
`earlierReleaseEndsNoDisputeThatAnUpgradedMemberHasObserved`. `DisputeUpgradeTest.outdatedStateOfALaggingFollowerReopensNoDispute`, and four mutants in `dispute_resolution.toml`.

**Not fixed.** An upgrade between the rebuilds and the scrub with equal digests still needs two more rebuilds. That release logs no disks, so its rebuilds cannot be distinguished from
lost stores. `ScrubResultTest.rebuildsUnderAnEarlierReleaseCountAfterTheUpgrade` is expected to fail.

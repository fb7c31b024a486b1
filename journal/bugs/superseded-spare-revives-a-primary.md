# Old metadata and a superseded spare revived a deposed primary

**Found by** an independent model tester of the fix for [a deposed primary's new disk](deposed-primary-gains-a-new-disk.md).

**Symptom.** A primary and a spare that it was rebuilding were cut off together. The replaced member got its position back, and the group took writes. Then those two members
stopped, and the coordinators returned to disks from the time of the replacement. The former primary served old data, and acknowledged a write.

**Cause.** Commit edcdc399 stored the confirmation of a blank process for later coordinators. It holds only while that process keeps its position, and old metadata does not show that it has lost it.

**Fix.** That commit is reverted.

**Cost.** Its outage returns: one host's crash during a rebuild stops the group's writes, if it ran the other follower and the elected coordinator.
`LostDiskTest.rebuildEndsAfterTheOtherFollowerFailsTogetherWithTheElectedCoordinator` is expected to fail. [A second attempt](host-crash-during-a-rebuild.md) failed too.

**Test.** `ReplacementOnOldMetadataTest.supersededSpareDoesNotLetADeposedPrimaryCommit`.

# One host's crash during a rebuild stopped a group's writes

**Found by** an independent model tester of the fix for [a deposed primary's new disk](deposed-primary-gains-a-new-disk.md).

**Symptom.** A member was being rebuilt, and the host of the other follower and of the elected coordinator crashed. The rebuild ended, but writes waited
for that follower or `group recover`. Commit 48bf49c7 resumed.

**Cause.** A new coordinator lists a disk only after two listed disks have reported, because its metadata may be old. Only the primary's remained.

**Failed attempt.** Commit edcdc399 stored the confirmation, and [lost a write](superseded-spare-revives-a-primary.md). The primary with the blank process, and the
follower with the former disk, are disjoint pairs. Old metadata cannot show that the second pair has resumed, so at most one of them may resume by itself.

**Second failed attempt.** Commit d6101565 chose the first pair. It stored the blank process as a *witness*, and allowed no later term without a fence of that process or of its primary.
A new coordinator then trusted the two if they were still in that term. It ended the outage on real processes, but an independent model tester found three regressions:

| Regression | Could be fixed |
|---|---|
| A former member was returned to a deposed primary whose spare could not be listed, which lost a write | Yes, by removing that rule |
| After the primary's loss, a witness that restarted on its former disk stopped the group | Mostly, by fencing it as soon as its primary is lost |
| After `group recover` without the primary and the witness, old metadata let those two commit again | No |

The third is inherent. A forced recovery must proceed without either process, and afterwards neither they nor old metadata can know of it. Waiting for a router's report only makes safety
depend on a timeout. The commit is reverted, and the bug is open. The protocol models have no coordinator with old member lists, so none checked the rule.

A fix needs [a proof that the metadata is current](../metadata-epoch.md), which came later. Running the coordinators on other hosts than the storage nodes makes this a double failure.

**Test.** `LostDiskTest.rebuildEndsAfterTheOtherFollowerFailsTogetherWithTheElectedCoordinator`, an expected failure. `ReplacementOnOldMetadataTest` has the three regressions.

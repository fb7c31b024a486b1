# A dispute from a rolling upgrade outlasted its runbook

**Found by** an independent model tester of disk faults, as a regression of [the rule of two rebuilds](lost-store-ends-a-dispute.md).

**Symptom.** A dispute began beside a member of commit 48bf49c7. The operator completed the upgrade and rebuilt two members, and the shard stayed unavailable.

**Cause.** That release reports no disk. Only the next complete scrub recorded three disks, and it ended after the rebuilds, so it recorded the new ones.

**Fix.** A member that has caught up with the primary completes the list from its peers' reports, and saves it in the file `lineage`. A report counts only if its sender has applied the
dispute. Every recorded disk was thus in use during the dispute, and its end still takes two later rebuilds.

**Cost.** None. A rebuild before the last member's upgrade still does not count.

**Test.** `DisputeUpgradeTest.rebuildsCountBeforeTheFirstScrubAfterAnUpgrade`, and the mutant `AddDisputedDisksOnlyInScrubs`. `DisputeChecker` now accepts a report that lists a subset of
a justified dispute's disks.

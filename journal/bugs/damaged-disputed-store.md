# A disputed store was deleted after one bad block

**Found by** an independent model tester of the retention of stores.

**Symptom.** A scrub had found no majority. A bit then flipped in the only correct store, and its member copied a wrong one and deleted the quarantine.

**Cause.** The quarantine of a damaged store ignored the dispute, so it counted as replaced.

**Fix.** Its reason starts with `different content`, also if the damage is found when the store opens. Such a quarantine is never deleted. A quarantine of the
whole node, after damage to its log or a state file, has the same mark if the node's record of disputes lists one or is unreadable, or if a crash lost the reason.
While any node reports a dispute, the coordinator calls no quarantine or directory with that shard deletable. A refused node reports the disputes of its own record.

**Test.** `ScrubTest.damagedDisputedStoreIsKept`, `quarantineOfANodeHasDifferentContentOnlyDuringADispute` and `replacedDirectoryWithADisputedStoreMustBeKept`;
`InProcessClusterTest.quarantineOfANodeWithUnreadableLineageHasDifferentContent`.

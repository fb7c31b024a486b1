# After a split, the feed reported kept writes as lost

**Found by** an independent model tester of the operator's tools.

**Symptom.** One child of a split was abandoned. The feed printed `lost` for the parent's whole range, which had the writes that the sibling kept.

**Cause.** A child's lost range was announced under each ancestor, whatever the slots of its writes.

**Fix.** Unless every descendant has lost the range, `SplitLosses` reads the ancestor's segments, and announces only the writes in the slots of those that have. Expired segments are a `gap`.
Adding the slots to the event was rejected, because a consumer that identifies a write by its shard and sequence would still undo it.

**Cost.** Up to one event for each lost write of the ancestor.

**Test.** `HistoryReaderTest.lossOfOneChildNamesNoWriteOfTheParentThatItsSiblingHasKept`.

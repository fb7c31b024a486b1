# A `lost` event did not name the writes from before a split

**Found by** an independent model tester of the backup.

**Symptom.** A forced recovery lost a write that the feed had listed under shard 0. The events named only that shard's children.

**Cause.** `WriteFeed` used the present chain's shard for the whole range.

**Fix.** It also announces the range for each ancestor or descendant that had writes in it, once. A feed that was resumed after the split learns that from the ancestor's segments. The children's events keep the whole range,
because the last writes before a split may be listed under them.

**Cost.** More events after a forced recovery.

**Tests.** `WriteFeedTest.lossNamesTheWritesOfASplitParentOnce` and `lossOfASplitNamesTheWritesOfTheDescendants`.

A later tester showed the same omission for a shard between two splits that one recovery had undone. A resumed feed now also looks for the segments of its base point's ancestors
(`WriteFeedTest.resumedFeedNamesTheWritesOfAShardBetweenTwoUndoneSplits`).

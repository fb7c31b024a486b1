# After a copy had written into the archive, the feed omitted the original's new writes

**Found by** an independent model tester of the operator's tools.

**Symptom.** A copy with a forced recovery had added points, and the original had started its backup again. `changes` then printed neither its writes nor a gap, and a player's restore listed no later trade.

**Cause.** The feed never lowered a shard's delivered sequence, and the copy's was higher.

**Fix.** At a new `backupId`, a chain that ends earlier than before, or that lacks a former lost range after a [conflict](cluster-copy-writes-into-archive.md), returns to the last common sequence. The later writes
are announced as `lost`. Within one `backupId`, a lower sequence is no evidence, because two coordinators can write one number.

**Test.** `HistoryReaderTest.readerContinuesWithTheOriginalAfterThePointsOfACopy`.

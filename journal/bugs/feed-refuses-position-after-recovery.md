# The feed refused its own position after a forced recovery

**Found by** the simulator: seed 7108125 at commit f54b9bf9, one of 10,000.

**Symptom.** A feed that resumed from a position near a forced recovery's losses and gaps failed with "the archive has no write at position".

**Cause.** The feed delivers the archived writes before a gap only if an earlier point has left some waiting. It tested for that by comparing the end of the last opened chain with the last *kept* sequence,
so delivered writes that the recovery had lost counted as waiting. A reader that had read the earlier point thus printed writes that one which began after it reported as a gap.

**Fix.** The comparison uses the last *delivered* sequence, so that it is false after a consistent point for every reader.

**Attempts.** The changes of commit df78b07a to `HistoryReader` and `PointMerger` fix another cause of that message. Continuing without the position was rejected: a reader with another order can omit writes.

**Test.** `HistoryReaderTest.resumedReaderHasTheSameLinesAfterALossOfDeliveredWrites`. The seed passes at its commit with this change alone.

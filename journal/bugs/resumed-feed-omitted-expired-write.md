# A resumed feed omitted a write that expired after its start

**Found by** the simulator's seed 9027816, at commit 63aca984.

**Symptom.** A feed was resumed within the oldest points, and an outage of the archive delayed its first read until those had expired. It then omitted a write of another shard, without a `gap`.

**Cause.** To find its position in the merged order, a resumed feed repeats the earlier one's reads, and suppresses their events. A gap that the expiry had caused since was suppressed too.

**Fix.** A gap during that repetition ends the feed if its base point has expired, as a later start from that position would have.

**Test.** `HistoryReaderTest.resumedReaderFailsIfItsWritesExpireBeforeItReadsThem`.

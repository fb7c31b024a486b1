# A resumed feed called valid writes lost, and did not repeat them

**Found by** a model's reading of the code, and then shown by a unit test.

**Symptom.** After [a copy's points](feed-was-silent-after-a-copy.md) and [a reused point number](resumed-feed-skipped-writes.md), `changes --after` repeated the `lost` event for the copy's sequences. The original's writes with
those sequences did not follow it again, so a consumer discarded them.

**Cause.** Such a reader repeats everything but the writes of the position's own shard. That is safe after a forced recovery, whose lost sequences no write uses again, but not after a copy.

**Fix.** Once the reader has returned to an earlier sequence of that shard, it omits nothing.

**Test.** `HistoryReaderTest.writesAfterARepeatedLossOfACopyAreRepeatedToo`.

# An evicted entry hides a lost write (open)

**Found by** a review of the limits, which had listed it without a proof. Release 0.3.0 has it too.

**Symptom.** A session writes, and then uses more shards than its token or library keeps. A forced recovery loses the write, and the session reads the older value without `BADTOKEN`.

**Cause.** 512 bytes cannot hold an entry for each shard, and a shard cannot refuse a missing one.

**No fix yet.** A token can only keep a summary that refuses too much. These were worked out on paper, and none was built:

| Summary, for each shard without an entry | Problem |
|---|---|
| Open-ended at the lowest evicted sequence | Shards' sequences are not comparable. Every large session would be refused on a shard that was ever recovered, and so on each shard of a restored cluster. |
| The [time of the next recovery](router-clock-hides-recovery.md), as of the eviction | Misses a recovery between the write and the eviction |
| That time as of the session's start | Sound. But every token of a recovered cluster needs a field for it, and the format has none: earlier routers, libraries and `import` would take a reserved shard ID for a shard. The libraries need the time too. |

The libraries now keep the ancestors of an evicted child open-ended, which covers that child.

**Test.** `TradeRecoveryTest.tokenThatHasEvictedTheShardOfALostWriteIsRefused`, an expected failure.

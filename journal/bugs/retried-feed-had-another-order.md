# A feed that repeated a failed read printed unusable positions

**Found by** the simulator (seed 7048239 at commit 81a60373, which the fix of [a resumed feed's order](resumed-feed-had-another-order.md) did not cure).

**Symptom.** A resumption failed with "the archive has no write at position".

**Cause.** In a point that is not consistent, a shard that waits for a trade's home ends its turn, although a later shard's turn may release it. After an outage of the archive, the reader began the point again,
and gave that shard a second turn. Its writes then had an earlier point in their positions than for any other reader.

**Fix.** The reader keeps the shards that have had their turn until the point has ended.

**Test.** `PointMergerTest.repeatedReadOfAPointGivesAWaitingShardNoSecondTurn`.

# A long write beside other players' writes

**Found by** an independent model tester of the command limits. An `HSET` of 190,000 fields got `TRYAGAIN` or `TIMEOUT` at all 13 attempts while
others saved 14 MB/s on a small node. A long write that had to execute again stopped its whole shard meanwhile.

**Cause.** A command's snapshot retained all later writes in the tail, only to compare them with its rows at the end. It was cancelled after 750 ms when the
tail filled. Any other write of the shard invalidated a result with `SCAN` or with its own `KEYVERSION`, and every repetition locked the shard.

**Fix.** Once the tail is a quarter full, a large command keeps only hashes of the changed keys, and then caches nothing. A scan conflicts only with its own
hash tag, and a version in a reply is rewritten like those in the rows. A repetition locks its slot, which has all of its keys.

At first, more than 524,288 hashes counted as a conflict. An independent model tester showed that bulk writes of other players then kept a slow read
from ever succeeding. Further hashes now go to a bitmap of 8 MiB (`ConflictDetectorTest`).

**Cost.** Up to five commands each keep the unstored writes from their start without accounting. The shard still waits for a third repetition, and for a write
whose guard tests the version that it has just set, because that outcome depends on every other write.

**Tests.** `LongCommandTest`, `SlowWriteTest.repeatedExecutionOfALongWriteBlocksNoOtherPlayer` and
`SpeculationTest.writeThatRepliesWithItsOwnVersionIsNotExecutedAgain`.

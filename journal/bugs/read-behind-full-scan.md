# A session read behind a scan of all keys

Found by independent model testers of the router and of client histories. With a lagging follower, a pipelined `SESSION` read missed a key that
the preceding `SCAN` had returned, in 96 of 200 rounds.

**Cause.** A reply raised the read floors of its command's slots, and a scan of all keys has none.

**Fix.** Such a scan raises a floor of its shard.

**Cost.** During a scan, that router's session reads of the shard need a follower that has reached the last page's sequence.

**Test.** `PipelineOrderTest.addsAFloorToAReadThatWasPipelinedBehindAScanOfAllKeys`.

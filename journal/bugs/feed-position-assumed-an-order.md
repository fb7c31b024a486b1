# A feed's position assumed that the archive never changes

**Found by** the simulator, with resumptions from more positions: seeds 84006200, 84010718, 84013315 and 9714789 at commit 2ed8c182.

**Symptom.** `changes --after` failed with "the archive has no write at position". One empty listing also made the feed announce a gap over archived writes.

**Cause.** A resumed reader replayed the points, and dropped everything until it met the position. That is right only if it has the earlier reader's order, which
depends on the segments that exist. A late segment that fills a gap changes it. The reader then misses the position, or meets it after writes that the consumer never got, and omits those silently.
Five earlier fixes had each removed one source of another order.

**Fix.** The position has a 64-bit digest of every shard's delivered sequence. The replay omits writes only if it reaches that digest; otherwise it returns to the last consistent point and delivers them,
which the manual allows. The order now decides only how much is repeated, so the rules for late points, reused numbers, expiry during a replay, and the order of 0.3.0 are deleted. Positions after missing points resume too.
A position of an earlier release has no digest, and repeats its point's other shards once.

An unmounted directory could return between a listing and the check of the marker. `ClusterArchive` now repeats each read that finds nothing after that check, which replaces the feed's second listing.

**Rejected.** Always repeating the point needs no digest, but a consumer that polls with `--after` would get its last point again each time. Repeating only after a miss leaves the silent omission.
A position with every shard's sequence would have up to 8,192 entries.

**Tests.** `PointMergerTest.changedOrderMakesAResumedReaderSkipNothing`, `segmentThatFillsAGapMakesAResumedReaderSkipNothing`, `WriteFeedTest.unmountDuringAnySingleCallSkipsNoWaitingWrite`, and the invariant `EveryPositionResumes` in each seed with a backup.

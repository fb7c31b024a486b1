# A feed that resumed after a reused point number printed unusable positions

**Found by** the simulator (seed 7036951 at commit 81a60373).

**Symptom.** A second resumption, from a position that the first had printed, failed with "the archive has no write at position".

**Cause.** After two coordinators have written one number, a resumed reader repeats the earlier points, except the writes of the position's own shard. It skipped those without reading them, so participants of trades no longer waited for that shard, and appeared in earlier points than for any other reader.

**Fix.** The reader reads those writes, and only omits them from its output.

**Test.** `PointMergerTest.readerThatResumesAfterAReusedPointNumberKeepsTheOrderOfAllOthers`.

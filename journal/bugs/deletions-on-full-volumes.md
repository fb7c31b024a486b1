# Deleting a quarter of a full shard freed nothing

## How it showed

An independent model tester of the disk code found it on real processes.
`NOSPACE` lasted for 90 s after `HDEL`, after `DEL` among many small keys, and after `DEL` during a scrub.

## Cause

A compaction only concatenates the fragment of an `HDEL`. The estimate gave each tombstone the mean size of a row. A compaction under the scrub's
snapshot freed nothing, and was not repeated.

## Fix

While space is low, the sampler measures garbage too, and no compaction counts as done under an older snapshot. Rows with deleted fields are
rewritten and compacted in key ranges that fit the free space. The shard's shared snapshot is renewed meanwhile, since no write may come to replace it.

Rewriting the row in each `HDEL` was not built: deletions would then take more space than they free, until the next compaction.

## Cost

128 samples for each changed store every 2 s, while space is low.

## Test

`SmallVolumeTest.deletedFieldsOfAFullShardMakeSpaceForNewPlayers`, `GarbageCollectionTest.freesDeletedLargeRowsWhileSpaceIsLow`

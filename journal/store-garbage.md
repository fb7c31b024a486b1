# Freeing deleted rows under writes

## Problem

After 90% of 445 MiB was deleted, 364 MiB stayed in use while the shard took one write every 5 s. The deletions sat in a memtable that
never filled, and the cleanup needed 20 s without a write, which a real shard never has.

## Options

| Option | Verdict |
|---|---|
| Run the idle cleanup on busy stores too | It needs a flush of every store every 20 s, and it counts a row more than once: 9.5 MB for 4 MB of discarded rows in one test. A busy store would be compacted again and again. |
| Count tombstones, times the mean row size | Most rows are request records of 60 bytes, and most bytes are pages. A page that `HDEL` shrinks leaves no tombstone. |
| Remember a sample of the deleted keys | Lost at a restart, and blind to shrunken pages. |
| Compare the live bytes of sampled ranges with the files' raw sizes | A small, very compressible range that the samples miss looks like garbage for ever. |
| **Read rows at random offsets of the files, and look them up** | Needs no state and no flush, and counts a row only if it is really gone or smaller. |

Only the last was built. Six samples of eight rows decide whether 64 more are taken. If a third of those is garbage, each affected table
is compacted between its first and last dead sample, so live request records after the expired ones are left alone. The sampler took 0.1%
of the CPU of a store under saturating writes.

The estimate from metadata remains for idle stores and for nodes that are low on space, where an error costs one compaction, and where
3% of garbage is below what 64 samples resolve. It remembered only 1,024 discarded ranges, and each deleted hash now has one, so it
extrapolates to the others.

A compaction cannot drop what an older snapshot sees. The cleanup therefore waits while the scrub's snapshot is open.

## Result

`tools/measure.py mass-deletion --quick` on an 8-core virtual machine, one run: the tables of three replicas had 943 MB, and 99 MB at 90 s
after 90% of the players were deleted, with 200 operations/s throughout. That is 0.99 times the live data. Log segments are not counted.

## What remains

If RocksDB compacts a deletion into the last level while the scrub's snapshot still sees the row, the file holds both, and the sampler sees
neither. A later compaction of that file frees them; RocksDB starts one by itself once the file is two days old.

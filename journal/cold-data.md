# Data larger than memory

## Problem

`bin/run-scenario larger-than-memory` did not sustain 10,000 operations/s. All runs here are on 8-core virtual machines that
hold the whole cluster and the generator, unless stated. The earlier figure did not limit the page cache, so it never
read the disk: the whole cost was CPU. Where a run says "limited", a `tmpfs` file left 1.0 to 1.5 GB of page cache for
13 GB of table files.

## Roofline

A random 8 KiB `O_DIRECT` read costs 20 to 30 µs of CPU. The disk does 13,600/s at depth 1, 49,000 at depth 16 and 58,000
at depth 64. A cached operation at 10,000/s costs 142 µs in the storage nodes, nearly all of it waking threads. So the
floor at that rate is about 190 µs with one block read and a handoff to a worker, and the disk allows about 50,000/s.

## Causes

| Suspect | Finding |
|---|---|
| A compaction backlog | **The main cause.** After the load each of 16 stores had 16 to 20 files in level 0, and 1.9 GB were pending. Every lookup and every scan visited each file. |
| The limit of 64 MiB/s | It caused that backlog. With a refill period of 1 ms it delivered only 50 to 59 MB/s, of which a flush got as little as a quarter. |
| A row for each field | Second. Even 1,000 cached players cost 322 µs per operation, because every scan goes to a worker. |
| No prefix filter | No measurable effect once level 0 is short; see below. |
| Index and filter blocks leave the cache | No: about 2% of the block cache's misses. |
| Request IDs that miss the filters | Not visible in the profiles. |
| Too few worker threads | No: the CPUs were saturated first. Slower disks than this one were not tried. |
| Not suspected: `KeyMayExist` | 64% of a follower's event loop at saturation, mostly for searches that failed and were repeated on a worker. |

## Changes

| Build | 10,000/s offered: read p50, storage CPU per operation | Saturation | Loading |
|---|---|---|---|
| Start | 2,500 ms, 680 µs; 24% failed | about 7,600/s | 230 s |
| Adaptive rate, files cut between tables, smaller first level, prefix filter | 2.9 ms, 410 µs | 18,600/s | 190 s |
| Hashes packed up to 16 KiB (`record-layout.md`), rate also follows the memtables | 1.5 ms, 340 µs | 26,200/s | 109 s |

Those are single runs with the page cache unlimited. The changes of the second row were separated in a program that writes
the same keys directly to 4 stores with 30 MB, at 25 MB/s, on `tmpfs`; one run each:

| Variant | Bytes written for each byte loaded | Stalls |
|---|---|---|
| Start | 2.9 | Yes, at 20 files: a backlog also batches the compactions |
| Adaptive rate alone | 5.9 | No |
| And files cut between tables | 5.4 | No |
| Adaptive rate and a first level of 16 MB instead of 120 | 3.9 | No |
| All three | 2.7 | No |

So the rate alone would have doubled the disk writes. A flushed file spans all tables, so each compaction of level 0 rewrites
the whole next level, and that level must be small. Below it, files of ascending keys move without a rewrite, if they hold no
head rows.

A single-threaded program read 4 KB profiles from 1 GB in the page cache, with 30 MB for RocksDB. Medians of three runs:

| Layout | CPU for each read |
|---|---|
| A row for each field, scans without the prefix filter | 80, 71, 61 µs |
| With it | 74, 71, 66 µs |
| Packed | 39, 32, 37 µs |

**The prefix filter has almost no measured gain.** With three level-0 files of updates it did not reduce the block reads either,
because those files fit in the cache. It stays mainly by reasoning: the upper levels of a 23 GB shard do not fit, and a scan
would read a block from each. A later program scanned random hashes of 100 fields in a store of 830 MB with three levels. With
80 MB for RocksDB, the filter lowered the file reads of a scan from 3.16 to 2.99. With 16 MB, its own blocks missed the cache, and it
raised them from 3.95 to 4.31. The CPU time was the same. Shards of 23 GB have not been measured.

**Sampling the cache searches** (`CacheProbePolicy`), page cache limited, three alternating runs:

| | Always search | Sample a table that misses |
|---|---|---|
| Operations/s with 256 in flight | 23,500, 21,200, 17,700 | 25,000, 23,100, 23,000 |
| Cores of the three event loops | 1.37, 1.33, 1.32 | 0.89, 0.89, 0.83 |
| Read p50 of a cached stream beside 10,000 cold operations/s | 0.89, 0.91, 1.08 ms | 0.82, 0.78, 0.68 ms |
| Its write p50 | 3.4, 3.4, 4.2 ms | 2.9, 2.6, 2.2 ms |

## What failed

- A rate that followed only level 0 stopped writes for up to 4.3 s on a single large shard: four memtables waited behind a
  flush while level 0 had two files. Waiting memtables now count too.
- The faster compaction outran the deletion of its inputs at 160 MiB/s, and left 1.3 GB of trash. Deletion now follows the rate.
- Blocks of 8 or 16 KiB, `HyperClockCache`, pinned level-0 indexes, unpartitioned indexes and a memtable filter were all
  within the noise of the single-thread program (60 to 85 µs per read). None was kept.
- Loading one shard faster than one thread can compact is still inefficient. While level 0 is long, RocksDB drains the next
  level last; it grew to 1.8 GB and was rewritten by every compaction. Loading 5.4 GB on a 3-core machine, one run each:

  | Variant | Load, then drain | Bytes written per byte |
  |---|---|---|
  | Writes delayed at 20 files | 129 s, 39 s | 3.3 |
  | At 10 files (12 was chosen, where the rate reaches its maximum) | 125 s, 9 s | 3.3 |
  | Static level sizes | 100 s, 11 s | 2.9 |

  Static sizes were rejected: a store just above 25 GB could then be half garbage, and the user's shards have 23 GB.

## What remains

With the page cache limited, the final build reads the disk 1.1 times for each operation, which is the floor for I/O. It
saturates the machine's 8 cores at 24,900 to 26,500 operations/s, with 184 to 203 µs in the storage nodes. At 10,000/s it costs
362 to 375 µs, twice the floor. A worker spends 38% of its time in `pread`, 13% in filters, and most of the rest in
cache misses of RocksDB's indexes and in waking up.

Cold requests still delay cached ones. A stream of 3,000 operations/s on 1,000 small profiles, p50 and p99 in ms:

| Beside | Reads | Writes |
|---|---|---|
| Nothing | 0.40, 1.05 | 1.09, 2.4 |
| 10,000 cached operations/s, two runs | 0.47, 2.0-2.4 | 1.35-1.37, 4.2-6.3 |
| 10,000 cold operations/s, two runs | 0.77-0.80, 4.4-4.5 | 2.7, 9.4-10.3 |
| A saturating cold load, before the sampling | 3.6, 20 | 15, 34 |

The next section separates the causes.

## Cached requests beside cold ones

The stream above ran beside three cold loads. `tools/table_files.py` kept the table files out of the page cache, which raises the
disk reads of an operation to 1.7, because the head rows do not fit in RocksDB's cache either. For the slow disk, a `blkio`
control group allowed the nodes 8,000 reads/s, about 4,200 cold operations/s, and delivered them in bursts every 100 ms. These
runs had two `malloc` arenas. The host was shared: the same build's read p99 varied from 4 to 10 ms.

The cached stream's read and write p99 in ms, in three alternating runs of 6471313 without and with the two changes:

| Cold load | Before | After |
|---|---|---|
| 10,000/s | 3.9, 5.5, 5.9 and 8.8, 12, 12 | 4.1, 6.9, 3.6 and 9.4, 16, 7.6 |
| Slow disk, 256 in flight | 87, 86, 84 and 81, 81, 81 | 5.5, 6.9, 6.3 and 13, 14, 13 |
| Slow disk, 7,000/s offered | 1,480, 2,930, 2,160 and 2,000, 5,290, 4,610 | 4.9, 7.2, 7.9 and 10, 16, 16 |
| Cold operations/s answered in that row | 1,020, 870, 700 | 4,060, 4,010, 4,070 |
| Saturation of the cold load alone, operations/s | 22,200, 22,600, 24,000 | 22,500, 24,200, 21,700 |
| Saturation of a cached load alone | 123,000, 122,000, 128,000 | 116,000, 127,000, 119,000 |

The ranges of the last row overlap, but its median is 3% lower, and three runs cannot exclude a cost of that size.

**Cold rows evicted hot ones.** The ring turned over in under two seconds, and a fifth of the stream's reads went to a worker:
9,010 worker reads/s against the cold load's 8,470. `CacheAdmission` removes those. Alone it gives the second row (6.2 and
13 ms in one run), and nothing in the first or the third (1,370 and 5,380 ms).

**A queue on the disk filled the router's limits.** A node let 4,096 small commands queue for its threads and 1,024 more wait. They
outlasted the router's 600 ms and were sent again, and each `OVERLOADED` refusal made the router avoid the node for cached
reads too. Now 256 run, and a persistent queue refuses arrivals with `DISK_BUSY`, which has no such effect. A first version let
768 reads wait, which on this disk is close to the 500 ms after which they expire: the read p99 was 118 ms, and 3,340 cold
operations/s were answered. With 256, and 15,000/s offered, one run had 12 and 23 ms. Writes still get 768, so that one
pipeline is not refused on arrival; on this disk some of them expire, are sent again and end in `TIMEOUT`.

**At 10,000/s on the fast disk, the cause is the processors, and it remains.** The 24 read threads take 2.2 to 2.7 of the 8 cores,
about 240 µs for each operation. The three event loops then wait for a processor for 0.8 to 1.1 s each second, against
0.05 to 0.2 s beside cached load. At 3,000/s that wait is 0.1 to 0.3 s, and the p99 of the two loads are within the noise. Flushes and
compactions took under 0.1 core, the disk's mean write time did not change, and young collections were about as frequent.

[runs-of-0.1.0.md](runs-of-0.1.0.md) has the control, an unrelated program with the same disk reads and CPU time. The read p99 beside cold load
was 1.4, 2.1 and 0.9 times that control's, so the floor is not shown to be reached. An earlier control in C, with 11,000
reads/s and 150 µs of spinning each, gave 7.7 and 12 ms in one run; with its reads alone, 3.6 and 8.1 ms.

| Attempt | Stream's read and write p99, ms | Verdict |
|---|---|---|
| Read threads in `SCHED_IDLE` | 2.3 and 5.1; then 3.8 and 7.8, 17 and 27, 20 and 27 | The first run looked like the answer. In two of the next three, the threads starved and cold reads took seconds. |
| `SCHED_BATCH`; nice 10; nice 19; a slice of 20 ms | 5.0 and 10; 5.2 and 9.9; 4.6 and 10; 7.2 and 24 | One run each, within the noise. Nice 19 raised the cold read p99 to 30 ms. |
| A slice of 0.1 ms for event loops and log threads | 4.4, 11, 3.3, 9.1 for reads, against 8.3, 7.2, 7.5 | Within the noise |
| Read threads confined to 4 cores | 5.7 and 13 | No gain in one run |
| Two read threads in each node | 5.1 and 10 | No gain, and half of the cold throughput |
| One cold lookup in 8 fills RocksDB's cache | 5.2 and 12 | The disk reads did not change |

None was kept. Nodes on machines of their own were not measured with this load.

## Thirty minutes at saturation

One group, 8 shards, 70,000 players, 3,000 operations in flight, `--request-id-retention 15m`, RocksDB's statistics on.

| Figure | Measured |
|---|---|
| Operations/s in minutes 1-10, 11-20, 21-30 | 278,000, 272,000, 306,000 |
| Write stalls; flush and compaction writes of a node | None; 3.4 and 4.1 MB/s |
| Slowest write of 78 million | 106 ms, at a median of 23 ms; the slowest log sync took 57 ms |
| Size of a node's stores | 2.5 GB when expiry began, a peak of 3.8 GB, then falling |

The loss of throughput is gone, so the key order of `throughput.md` worked. Expired records are freed when their tombstone's
level fills, which is why the size overshoots. Deleting their files directly was not built: it costs 1.3 GB here and nothing
else.

The rate limit was not the cause of the slow writes at saturation in `throughput.md`, as far as one group can show. The
build with the fixed limit ran the same load for two minutes without a stall, wrote at most 24 MB/s in any 10 s, and had a
slowest write of 69 ms. Those runs had three groups, constant moves and an oversubscribed host, which this one did not.

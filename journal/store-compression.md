# Compression and compaction of pages

## Problem

With a row for each field and LZ4, 23.9 GB of JSON inventories took 11.6 GB, a cold login 8.2 ms of CPU, and a bulk load ran at
37 MB/s. The goals were 8 GB (target 5.5), 2 ms and 91 MB/s, with at most 1.5 times the bytes written for each operation.

## Method

A program drove one real store with 360 MiB for RocksDB on 4-core virtual machines. It loaded 10,000 log-normal players (3 GB) as
pages of 14 KB of the benchmark's items, and then read 1,500 random players with their files evicted from the page cache. Each cell is
one run. The same configuration varied by 15% between runs, and one machine became twice as slow for minutes, so trust the byte counts
more than the times.

Roofline: Zstandard level 1 took 3.5 ns to compress a byte and about 1.3 ns to decompress it. A login of 330 KB cannot cost much less
than 0.43 ms, and the one apply thread cannot load more than about 300 MB/s.

## Where to compress

| Variant | Tables / data | CPU to load a byte | CPU of a cold read of a player |
|---|---|---|---|
| RocksDB's LZ4 | 0.345 | 10.7 ns | 0.33 ms |
| RocksDB's Zstandard 1 in all levels | 0.195 | 15.6 ns | 0.60 ms |
| Each value once, Zstandard -1 | 0.279 | 8.9 ns | 0.65 ms |
| **Each value once, Zstandard 1** | 0.205 | 7.7 ns | 0.58 ms |
| Each value once, Zstandard 3 | 0.210 | 8.8 ns | 0.63 ms |

LZ4 would leave 8.2 GB. RocksDB's own Zstandard compresses a page again in each compaction. Compressing before the memtable halves the
CPU, and the same memtables hold five times as many pages. Level 3 was expected to be smaller than level 1, and was not.
Zstandard for the last level only was not run: RocksDB moves a file to the next level without a rewrite only if both use one compression.

The first design recognized a compressed value by Zstandard's magic number. Appends made that ambiguous, so each put and append is now a
segment with a length. zstd-jni 1.6 compresses in a critical downcall, during which no safepoint can begin, so the JNI version 1.5 is used.

## Reads

| Block size | Readahead | Device reads for a player | CPU, ms |
|---|---|---|---|
| 4 KiB | RocksDB's automatic one | 4.3 | 0.74 |
| 4 KiB | 128 KiB; 512 KiB | 1.3; 1.3 | 0.66; 0.65 |
| 4 KiB, direct reads | 128 KiB | 1.4 | 0.58 |
| 16 KiB | Automatic | 3.0 | 0.69 |
| **16 KiB** | **128 KiB**; 512 KiB | 0.9; 0.9 | 0.58; 0.71 |
| 16 KiB, direct reads | 512 KiB | 0.9 | 0.63 |

Some of these players were in the block cache, which is why a count can be below 1. Direct reads gain nothing above the noise, and would
waste a machine's spare memory, so reads stay buffered. After 500 writes to each player, a read cost 0.93 ms: 57% in Zstandard, 7% in
`pread`, and too little in JNI crossings to show in the profile. Reading all pages in one native call was therefore not built.

## Writes

| Load | Bytes written for each stored byte |
|---|---|
| Page keys start with a hash of the player | 3.5 |
| Page keys ascend with the creation of their hash | 2.7 |
| The same, without `bottommost_file_compaction_delay` | 3.2 |

The last row was a surprise, found by a test whose file vanished. Whenever a snapshot is released, RocksDB rewrites the files of the last
level that still have sequence numbers, and a shard now replaces its snapshot after each batch. That rewrote every request record and every
page once more. The delay is now two days, so request records expire first unless their retention is longer.

Six million purchases on those players, each with a request record, two head changes and two page appends:

| Limit of the first level; ratio of levels | Bytes written for each purchase |
|---|---|
| 45 MiB; 10, blocks of 4 KiB | 1,023 |
| 45 MiB; 10, blocks of 16 KiB | 970 |
| 256 MiB; 10, blocks of 4 KiB | 801 |
| 128 MiB; 5, blocks of 4 KiB | 767 |

Memtables now get 3/8 of RocksDB's memory instead of 1/4, and the first level as much, which is 135 MiB here. The ratio stays at 10,
because 5 allows a quarter more tables instead of a ninth.

Keeping the appends in a table of their own was rejected by reasoning. It saves rewrites only while that table is small. Deltas are folded
at half the size of their page, so it would grow to about the size of the compressed pages, and each login would need a second scan.

Sorting a batch took a third of the apply thread. With the first 16 bytes of each key beside its reference, coalescing a purchase's three
changes took 0.69 to 1.23 µs instead of 0.98 to 1.96, in five alternating runs of a microbenchmark.

## The log's syncs beside compaction

A thread wrote and synced 8 KiB every millisecond, while the store took 30,000 purchases/s and four threads kept about half of the cores busy.
Sync p99 in ms, for the syncs within 50 ms of a flush's or compaction's write and for the others, in alternating runs:

| Variant | Beside them | Otherwise | Slowest sync |
|---|---|---|---|
| **64 MiB/s, written back every 128 KiB** | 2.0, 3.0 | 1.3, 2.6 | 7.4, 10.3 |
| 24 MiB/s | 1.7, 2.3 | 2.0, 1.4 | 7.1, 6.5 |
| Written back every 32 KiB | 2.1 | 1.9 | 9.0 |
| Direct I/O | 2.8, 2.6 | 1.7, 1.3 | 11.0, 7.3 |
| Nice 19 for RocksDB's threads | 1.7, 1.4 | 1.4, 1.5 | 8.6, 8.6 |

The existing pacing leaves about 0.5 ms at p99, and only nice 19 looked better. In a whole cluster on 8 cores with 25,000 purchases/s,
nice 19 for the compaction threads was worse: write p99 was 12.3 and 18.2 ms, against 10.8 and 10.9. A saturated primary's compactions would
also starve. Nothing was changed. Checkpoints and file deletions were not measured by themselves.

## Bulk load

`bench real-players` creates 32 players at a time. Every figure is one run, includes the JVMs' warm-up, and comes from hosts with up to 16%
steal time. Other changes landed between the rows.

| Setup | MB/s | 9a8acca | Limit |
|---|---|---|---|
| Whole cluster and generator on 8 cores, 6.5 GB | 75 | 37 | All cores busy in a similar run |
| The same with pages in the first table, 3.6 GB | 55 | 47 | Not profiled; the rate was still rising at the end |
| Three 4-core nodes, 12 GB | 63, with one timeout | | The primary's CPU. Three switchovers took it for slow. |
| The same with pages in the first table, 7.2 GB | 46, with no timeout | | The router's one TCP connection: 3 MB queued, and paced at 510 Mbit/s by BBR over the tunnel. The nodes were half idle. |

**The goal of 91 MB/s is not shown.** A store alone loads 200 to 300 MB/s. On the saturated primary, execution had 19% of the CPU,
compaction 19%, compression and memtables 16%, the collector 16% and the event loop 14%. It allocates 10 bytes for each byte loaded.

Ascending page keys did not prevent rewrites as expected. A flushed file reaches from the request records to the sequence row, so it
overlaps every page of the next level. Under a backlog RocksDB drains that level last, and one primary logged 183 write stalls in 3 minutes.
Pages are now the first table, so a flushed file starts after the older ones. In the store program that lowered the bytes written from 2.7 to 2.3.
In consecutive loads of 95 s on three nodes, the compaction threads used 10 to 13 s of CPU instead of 26 to 36, and a node wrote 8.3 GB instead
of 11.4, log included. Those loads were cut off by time, so their amounts may differ. The cost: beside page changes, request records are
rewritten while they are in the first level. Without page changes they still are not.

## Bytes written for each operation

`tools/measure.py rows -- --phase saturation` on one 8-core machine, for three replicas with their logs, one run each:

| Memory, data, duration | Now | 9a8acca | Ratio | Tables / data afterwards |
|---|---|---|---|---|
| 768 MiB, 6.5 GB, 90 s | 850 | 552 | 1.54 | 0.244 against 0.524 |
| 1,536 MiB, 3.6 GB, 70 s | 828 | 544 | 1.52 | 0.281 against 0.522 |

That just misses the limit of 1.5. The log's share was not separated, and these runs are too short for most pages to be folded.

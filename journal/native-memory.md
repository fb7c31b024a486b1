# Native memory of a storage node

## Problem

In the soak of `independent-check.md`, a storage node's RSS rose by 1 to 1.5 MiB a minute, and no run was long enough to show
a plateau. About 0.2 MiB a minute of allocated memory was unexplained too.

## Method

A preloaded `malloc` wrapper sampled one allocation in 8 KiB with its call stack, and wrote the live bytes of each stack once
a minute. A cluster with 200 players and 200 operations/s moved shards 7 to 17 times a second, so that only costs of a move
could grow. `malloc_info` and the JVM's native memory tracking, which `tools/soak.py` saves, divided the rest.

## Causes

| Cause | Size | Result |
|---|---|---|
| Free memory in glibc's two arenas. Cache blocks and memtables drift between them, and each keeps its peak. | 116 to 141 MiB beside a cache of 307 | **The main cause.** Storage nodes now have one arena. |
| `RocksDB.close` of rocksdbjni never closes the instance's private `ReadOptions`. | 200 bytes a move, without a bound | `RocksDatabaseCloser` closes them. None remained after 22,722 moves. |
| The cancelled compaction timer of a closed instance stays allocated until it is due, after 12 hours. | 120 bytes a move | The period is now 5 minutes. The timers were level at 0.9 MiB from minute 8, at 17 moves a second. |
| Blocks of deleted stores stay in the cache until it is full. | The cache's capacity | Looks like a leak in a small cluster: allocations rose for 18 minutes, and then stayed at 111 to 114 MiB. |
| Compiled code and Netty's pools | 6 and up to 12 MiB above the first 10 minutes | Nearly level from minute 40 |

The first guess was an unclosed object for each store or checkpoint. There were two, but together they explain only 0.1 MiB a
minute at that soak's 320 moves a minute. The rest of the 0.2 MiB was not attributed; the sampled stacks that grew in the soak were the
JVM's.

## One arena or two

Two soaks ran concurrently on one virtual machine with 8 cores, at about 110 moves a minute each, with `--memory` of 1 GiB. The one with
two arenas also lacked the two fixes and had the `malloc` wrapper. It was stopped early, so its history was not verified. The
one with one arena passed the script's rules after 72 minutes: 26,018,360 operations, 7,733 moves and 12 failed ones, 83 kills, 126
pauses, no client error and no violation. Medians in MiB:

| Arenas | Process | Figure | Minutes 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 | 70-80 |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 | storage-0-0 | RSS | 1,079 | 1,132 | 1,129 | 1,139 | 1,143 | 1,155 | 1,159 | 1,168 |
| | | Free in `malloc` | 62 | 116 | 114 | 119 | 122 | 129 | 126 | 141 |
| | storage-1-0 | RSS | 1,068 | 1,116 | 1,142 | 1,152 | 1,149 | 1,147 | 1,135 | 1,154 |
| | | Free in `malloc` | 63 | 105 | 121 | 120 | 118 | 118 | 120 | 116 |
| 1 | storage-0-0 | RSS | 1,038 | 1,086 | 1,102 | 1,103 | 1,098 | 1,098 | 1,105 | |
| | | Free in `malloc` | 38 | 68 | 85 | 82 | 79 | 79 | 78 | |
| | | Allocated | 348 | 365 | 365 | 367 | 370 | 370 | 371 | |
| | storage-1-0 | RSS | 1,037 | 1,077 | 1,093 | 1,105 | 1,103 | 1,108 | 1,109 | |
| | | Free in `malloc` | 45 | 62 | 76 | 81 | 82 | 81 | 81 | |
| | | Allocated | 347 | 367 | 371 | 373 | 372 | 374 | 378 | |

With one arena, the largest sample was 1,115 MiB. Allocated memory still gained 4 to 5 MiB in the last 30 minutes, which
this run cannot tell from a slow leak; the run with 22,722 moves showed none that depends on moves.

Operations/s with 256 in flight, on the cluster of `larger-than-memory`, in three alternating runs:

| Arenas | Cold | Cached | Read p99 of the cached runs |
|---|---|---|---|
| 2 | 22,500, 24,200, 21,700 | 116,000, 127,000, 119,000 | 5.8, 5.6, 5.6 ms |
| 1 | 22,700, 24,000, 22,100 | 123,000, 120,000, 119,000 | 5.6, 5.7, 5.6 ms |

Contention on the one lock was not measured on more than 8 cores, or with TLS. A router has no cache in `malloc`, and its
event loops allocate for TLS concurrently, so it keeps two arenas, except in a local cluster.

## Other allocators

One arena makes all read threads share a lock, and jemalloc or mimalloc was estimated to save 5 to 8% of a cold operation. After the
change to pages, the program of `store-compression.md` ran on 4 cores with Debian's libraries preloaded. Eight threads read 32,000 random
players, and then one applied a million purchases. Three alternating runs:

| Allocator | CPU of a player's read, µs | CPU of a purchase, µs | Anonymous RSS after the reads; the purchases, MB |
|---|---|---|---|
| glibc, 1 arena | 715, 618, 713 | 19.7, 20.1, 21.5 | 438 to 445; 535 to 550 |
| glibc, 8 arenas | 533, 778, 731 | 18.8, 20.8, 20.4 | 442 to 449; 533 to 615 |
| jemalloc 5.3 | 642, 791, 726 | 19.4, 21.7, 21.1 | 521 to 526; 539 to 605 |
| mimalloc 2.0 | 647, 723, 695 | 19.6, 21.8, 20.8 | 445 to 453; 542 to 553 |

That looked like no gain, which was wrong. On 8 cores, with 194 MiB for RocksDB and 300 MB of tables, the lock more than halved the reads:

| Allocator | Players read each second | CPU of each, µs | Anonymous RSS, MB |
|---|---|---|---|
| glibc, 1 arena | 3,792, 3,548, 2,746 | 1,260 to 1,383 | 273 to 280 |
| glibc, 8 arenas | 8,650, 8,829, 8,692 | 781 to 808 | 315 to 345 |
| jemalloc | 9,343, 8,657, 9,200 | 772 to 809 | 344 to 350 |
| mimalloc | 8,813, 8,929, 9,009 | 785 to 820 | 321 to 344 |

Neither library beats glibc with more arenas by much, so none is packaged. A whole cluster with real players and `--memory` of 1,536 MiB
on one 8-core machine, one run each:

| Arenas | Operations per core-second | CPU of a cold login | Peak RSS of the nodes, MiB |
|---|---|---|---|
| 1 | 9,750 | 3.43 ms | 1,673 to 1,688 |
| 8 | 10,473 | 3.08 ms | 1,692 to 1,740 |

One arena stays, because these nodes exceeded `--memory` by a tenth even with it.

## The division of `--memory`

A saturated node of 2 GiB used 250 to 300 MiB outside its heap and caches, where 128 were planned. The class archives map 74 MiB, files such as
libraries 40, and code and metadata take 35. `malloc` had 40 to 60 MiB free, and about 70 in use beyond RocksDB's cache, 20 of them for sockets.
The plan is now 240 MiB plus a thirty-second. At 2 GiB the heap gave 32 MiB for that, RocksDB 60, and the record cache 84.

| `--memory`, MiB | Heap | RocksDB | Record cache | Peak RSS of three nodes, in one run of about a minute |
|---|---|---|---|---|
| 768 | 384 | 70 | 96 | 796 |
| 1,024 | 416 | 83 | 253 | 1,011 |
| 1,536 | 480 | 109 | 659 | 1,493 |
| 2,048 | 544 | 134 | 1,066 | 2,011 |
| 3,072 | 672 | 186 | 1,878 | 2,951 |

The heap must hold a reply of 64 MiB and its records, so the record cache has most of the memory only from 2 GiB. With 1.4 active players for
each MiB, the three smaller sizes thrashed: 2,600, 3,300 and 5,100 operations per core-second, against 7,400 at 2 GiB. The former division
gave 2,300 at 768 MiB and 6,800 at 1,536, with an RSS of 917 and 1,677 MiB. A soft heap limit was not tried.

## Several arenas, trimmed

Executors on worker threads reached a third of their rate with one arena, so the choice was made again. HotSpot's `-XX:TrimNativeHeapInterval` calls `malloc_trim`,
which returns the free pages of every arena. Three nodes of 768 MiB served 750 MB of uncached players for a minute on four busy cores, one run each:

| Arenas | Operations per core-second | Peak RSS, MiB | RSS at the end, MiB |
|---|---|---|---|
| 1 | 1,698 | 720 to 740 | 720 to 740 |
| 16 | 1,998 | 757 to 764 | 751 to 759 |
| 16, trimmed every 2 s (chosen) | 2,279 | 730 to 747 | 692 to 729 |

Trimming cannot have raised the rate, so the difference between the last two rows is the machine's noise. No soak of an hour has been repeated with this setting.

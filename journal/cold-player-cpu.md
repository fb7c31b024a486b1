# The CPU time of real players

## Problem

The new row layer gave 1.0 to 1.26 times the operations per core-second of 9a8acca, where 2.5 were required. A cold login cost 3 to 4.3 ms
instead of 2. **Both goals are still missed.**

## Profile

One group with 2 GiB for each node ran with its generator on an 8-core virtual machine: 12,000 players, 2,867 of them active. An operation cost
105 µs. One in 200 is a login, after which all three members load the player, for about 2.7 ms each. That alone is 40 µs for each operation, and
2.5x allows about 50 in all. Zstandard takes 0.5 to 0.7 ms of a load, and RocksDB about 1.3, because a player's deltas lie in several files.
The router takes 12 µs. No other function has more than 4% of the storage nodes' time.

## Changes

The dataset was kept between builds and grew, and identical runs differed by up to 25%, depending on whether a compaction fell into their 20 s.
So the shares of the storage nodes' samples say more than the rates.

| Change | Result | Kept |
|---|---|---|
| A read copies pages into its reply once, and a scan decompresses into one array | The collector's share fell from 10.7% to 5 or 6% | Yes |
| Only one command at a time loads a player whole | Not visible in this load. Without it, 16 concurrent reads of a 50 KB player loaded 840 KB in the simulator. | Yes |
| No readahead for heads | Not measured by itself | Yes |
| Level 0 is compacted at 8 files instead of 4 (195ecdce) | With 70% writes for 70 s: 3,000 instead of 4,200 bytes written per operation, and 10% more operations per core-second | No: `FullDiskTest` then failed with a refused deletion, and passed with 4. One run each; the cause is unknown. |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | Cold login 5.09 to 4.53 ms, and 5.24 to 4.23 | No: a huge page fault holds the arena's lock, and the slowest write was not measured |
| 4 or 8 `malloc` arenas | 7 to 12% more operations per core-second, for up to 80 MiB | No: it needs a soak (`native-memory.md`) |
| G1 with huge pages | 3% more operations per core-second | No |
| Scans do not fill the block cache | `malloc` 6% instead of 8.5 to 9%, on another machine | No: it should also keep index partitions out |
| Zstandard's minimum match of 6 or 7; level -1 | The same 1.4 ns for a byte; 0.9 ns, but pages of 0.275 instead of 0.198 | No |
| Up to 512 spare bytes in a cached page | Not measured by itself | No |

The first guess, that active players were evicted and loaded again, was wrong at this size: Zstandard's time matched one load on each member.

## Comparison

`tools/measure.py rows -- --players 15000 --duration 40s`, one run on each of two machines. The new build had 8 files in level 0, the larger
spare capacity, and concurrent changes of the write path.

| | 9a8acca | New |
|---|---|---|
| Operations per core-second | 7,240; 9,570 | 10,150; 11,890 |
| Purchases/s | 18,200; 24,700 | 25,300; 30,000 |
| CPU of a cold login, ms | 6.4; 5.1 | 3.3; 3.0 |
| Bytes written per operation, before steady compaction | 360; 514 | 467; 515 |

195ecdce, without the larger spare capacity, then gave 10,010 and 12,450 operations per core-second, 23,100 and 28,300 purchases/s, cold logins of
4.3 and 3.5 ms, and 473 and 602 bytes. The comparison was not repeated with 4 files.

## Not built

A follower could keep a player compressed until it answers a read, with all reads of a player going to one follower. That would save up to one of the
three loads, about 13%, and slow the first seconds after a failover.

# The CPU cost of safety and self-healing

## Problem

```sh
bin/shardgate cluster up --dir D --groups 3 --routers 2 --event-loops 2 --memory 32GB --detach
bin/shardgate bench --dir D --players 200000 --concurrency 8000 --warm-up 18s --duration 12s --moves --no-verify
```

Each pair of rows is one series of alternating runs against release 0.1.0, which is 9a8acca. The last series follows the changes below.

| Commit | Operations per core-second | Storage, µs per operation | Routers, µs | Coordinators, s in 12 s |
|---|---|---|---|---|
| 9a8acca | 46,570, 52,457, 48,081 | 15.2, 13.6, 14.7 | 6.1, 5.3, 5.9 | 1.8 |
| 341d44da | 38,083, 44,441, 39,213 | 19.2, 16.5, 18.4 | 6.5, 5.7, 6.6 | 3.7 |
| 9a8acca | 44,625, 47,456, 54,103 | | | |
| 6757c9ce | 46,624, 42,421, 40,570 | | | 2.3 |
| 9a8acca | 43,447, 44,946 | 16.2, 15.7 | 6.6, 6.3 | 1.9, 1.9 |
| ac4eaedb | 42,660, 41,908 | 17.0, 17.3 | 6.0, 6.1 | 3.8, 4.0 |

The last series lost one run of each commit to a timeout. Its first run of 9a8acca waited 93 s for the host's CPUs, and the other three
3 to 13 s, so its difference of 4% may be too small.

## Profiles

JFR samples are from one simultaneous pair of 9a8acca and 8b0af783, each with one group, 8 shards, one router loop, 70,000 players,
3,000 operations in flight and no moves. Thread times are from that pair, and from one run each of the workload above, at 463,000 and
389,000 operations/s. The load average was about 40.

| Threads, CPU seconds in 10 s | One group, old and new | Three groups, old and new |
|---|---|---|
| Flushes and maintenance | about 0, 1.8 | 0.4, 1.8 |
| Apply; a smaller memtable is cheaper | 2.5, 1.1 | 7.1, 4.5 |
| Log; both followers now sync at once | 2.0, 2.4 | 7.6, 7.6 |
| Storage nodes' JIT compilers | 1.2, 2.0 | 6.8, 7.8 |
| Capacity monitor | 0, 0.25 | 0, 0.6 |
| Copies, with their read-back | | 0.4, 0.4 |
| Coordinators' JIT compilers | 0.2, 1.0 | 0.5, 1.3 |

The log threads take 0.3 µs more per operation in both. The request digest (50 and 48 of about 2,800 samples on a primary) was a wrong
guess, and so were the watchdog and the per-request space checks. The codec added about 1% of the samples on routers and followers, and 2% on
a primary. File checksums were not separated from the flushes. Probes and their supervisor were about half of the coordinators' additional samples.

## Changes

Three clusters of one group ran simultaneously, three times for 25 s: unchanged, with the first three changes, and with all four.
Each of the first three affects a different role, so that role's CPU time shows its gain alone.

| Change | Before | After | Verdict |
|---|---|---|---|
| A router answers a call without reading its request, which has left the CPU cache, and its callback is no capturing lambda | 5.53, 5.61, 5.81 µs | 5.45, 5.25, 5.43 | Kept |
| The group time without streams, which were 1.4% of a primary's samples | 19.2, 18.4, 19.6 µs | 19.0, 18.5, 19.2 | Kept; within the noise |
| Coordinators reuse their probe threads | 7.5, 8.4, 7.8 s | 7.0, 6.5, 6.9 | Kept |
| Flush a store 192 MiB behind the log's end, instead of 96 | 19.0, 18.5, 19.2 µs | 17.1, 17.3, 17.4 | Rejected |

The kept changes raised operations per core-second from 37,443, 38,142 and 36,602 to 38,192, 39,283 and 38,085.

Flushes are the largest cost, although a run of about one flush period overstates the gain. A full log may add 5 s to a restart. Replay
has taken 13 to 29 ms for each MB, which is up to 5.9 s for 192 MiB. The intervals of probes and space measurements stay, because they bound
the detection of a blocked or full disk. So does the second follower's immediate sync, which hides a stall of the first.

## The moving hot shard

Three alternating runs of 40 moves on three groups:

| ms | 9a8acca | be503179 |
|---|---|---|
| Freeze p50 | 2.10, 1.85, 2.33 | 2.25, 2.56, 2.06 |
| Longest freeze | 5.1, 6.0, 5.4 | 9.6, 6.9, 7.3 |
| Slowest write of a move, p50 | 10.0, 9.5, 10.5 | 10.2, 11.1, 9.0 |
| Slowest write | 14.7, 17.1, 18.0 | 22.9, 40.7, 17.3 |

The longer tail was not traced. Three runs of 200 moves on each of 9a8acca and ac4eaedb gave no figures: their timeout of 165 s,
extrapolated from these runs, was too short for both commits.

## Figures of release 0.1.0

The median and range of three alternating runs at the time of that release, with the hot shard's 40 moves before the saturation run:

| | cb3e4bd | 0.1.0 |
|---|---|---|
| Operations/s at saturation | 453,000 (415,000 to 509,000) | 639,000 (577,000 to 707,000) |
| Operations per core-second | 28,900 (26,800 to 32,500) | 44,800 (43,900 to 50,500) |
| Mean duration of a move at saturation | 14 s (3.7 to 16) | 1.5 s (1.0 to 1.5) |
| Slowest write at saturation | 168 ms (158 to 202) | 476 ms (379 to 705) |
| Hot shard, 40 moves: freeze p50 | 10.7 ms (7.5 to 12.0) | 2.0 ms (1.9 to 2.0) |
| Hot shard, 40 moves: slowest write | 68 ms (66 to 142) | 20 ms (20 to 23) |

## The fixes after 48bf49c7

Three alternating runs of `bench --players 20000` on a new local cluster of three groups and two routers, on one virtual machine with 32 cores:
15 s with `--concurrency 2048 --moves`, then 10 s with `--rate 20000`. No run had a client error or a violation.

| | 48bf49c7 | e962512a |
|---|---|---|
| Operations/s at saturation | 73,700; 182,800; 218,400 | 205,500; 201,800; 260,800 |
| The same per server core-second | 8,500; 15,500; 17,200 | 16,400; 16,100; 18,600 |
| Write p50 at 20,000/s, in ms | 5.4; 2.8; 3.8 | 4.1; 4.4; 2.5 |
| Operations per server core-second at 20,000/s | 4,280; 4,500; 4,310 | 4,240; 4,140; 4,210 |

The host withheld 200 to 690 CPU-seconds in each run of about a minute, and less in each later one, so these runs show no gain and cannot resolve a
small loss. Only the last row differs consistently, by about 4%.

The same series on a later commit, with at most 27 CPU-seconds withheld in a run, and again without an error or a violation:

| | 48bf49c7 | dbdafe8b |
|---|---|---|
| Operations/s at saturation | 434,300; 454,600; 487,400 | 425,200; 478,900; 452,100 |
| The same per server core-second | 24,400; 24,500; 25,500 | 23,200; 24,700; 23,500 |
| Write p50 at 20,000/s, in ms | 2.06; 1.95; 1.93 | 2.23; 2.21; 2.14 |
| Operations per server core-second at 20,000/s | 5,010; 5,340; 5,520 | 4,910; 5,010; 5,270 |

# Performance goals, and earlier runs

## Commit 46fb0254 against its goals

[docs/performance.md](../docs/performance.md) has the runs. Ratios are of each pair with release 0.1.0 (9a8acca), unless they name a control.
The runs were smaller than the goals specify: four times the memory instead of eight, a moved shard of 1 GB instead of 24, and 10 small moves instead of 200.

| Figure | Required | Measured | Verdict |
|---|---|---|---|
| Real players: operations per core-second | 2.5x | 1.40, 1.49, 1.53 | Missed |
| Purchases/s | 2x | 0.97, 1.14, 1.09 | Missed |
| CPU of a cold login | 2 ms | 2.7 to 3.4 | Missed |
| Tables, as a share of the data | 33% | 26 to 27% | Met |
| Bytes written per operation | 1.5x | 0.97, 0.85, 0.85 | Met in 60 s |
| Slowest write of a move | 40 ms | 15 to 35 | Not shown: the shard fitted in memory, and 0.1.0 met it too |
| Write p99 of a move | 10 ms | 8.0 to 10.5 | Missed in one run |
| Write p99 of the worst phase, over the control | 1.25 | 1.4 to 2.8 | Missed |
| Read p99 after the switch, over that before | 1.25 | 1.0 to 1.6 | Missed in one run |
| Bytes copied over the whole move | 100 MB/s | 48 to 54 | Missed |
| Normal latency after a kill | Within 1 s | Within 1 s | Not shown: 0.1.0 passes this short test too |
| Planned switchover | Target 50 ms | 83 to 116 | Missed |
| Small players: purchases/s | 1.6x | 1.43, 1.41, 1.09 | Missed |
| Game workload with moves on 32 cores, per core-second | 1.4x | 0.72, 0.75, 0.79 | Missed, and a regression |
| The same on one group without moves | 1.4x | 1.31, 1.19, 1.17 | Missed |
| At 6,400 operations/s, per core-second | 1.3x | 1.10, 1.04, 1.08 | Missed |
| Median slowest write of a move, over the control | 1.25 | 1.61, 1.47, 1.45 | Missed |
| Slowest write of the first ten moves, over the control | 2 | 1.88, 0.27, 1.54 | Met |
| Slowest write | 18 ms | 16 to 19 | Missed in one run |
| A move under 5 s of lag | 1 s | 1.5 to 1.7 | Missed, and its slowest write doubled |

The two results for the game workload disagree, and the causes were not separated. On 32 cores, the new build completed more moves in the same
time. On 8 cores, 0.1.0 spent 4 to 4.7 of its 24 to 25 µs per operation on read threads, probably because its cache is too small there.
At 6,400 operations/s, real players' p99 is 1.3 to 3.1 times that of 0.1.0. Batching explains about 1 ms of that; the rest was not traced.

The sections below are earlier runs, on one 32-core virtual machine unless stated. They are of release 0.1.0, except for the column
"Before the row layer". [real-player-workload.md](real-player-workload.md) compares real players with Kvrocks and MongoDB.

## A moving hot shard

```sh
bin/shardgate cluster up --dir D --groups 2 --event-loops 2 --memory 16GB --detach
bin/shardgate bench hot-shard --dir D --warm-up 8s
```

One shard takes 8,000 writes/s and moves 200 times, starting with the cluster's first move. In three runs every move
completed, no client saw an error, and the history passed `verify`.

| Figure | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Slowest write | 50 ms | 26 ms | 24 ms | 22 ms |
| Freeze, p50 and p99 | 3 and 10 ms | 1.9 and 3.8 ms | 1.8 and 3.8 ms | 1.7 and 4.2 ms |
| Slowest write of a move, p50 and p99 | p99 15 ms | 8.5 and **22 ms** | 8.0 and **20 ms** | 8.0 and **16 ms** |
| Lowest write rate during a move | | 7,660/s | 7,650/s | 7,570/s |
| Other shards' read and write p99, against no moves | 1.2 | **1.36** and 1.19 | 1.18 and 1.18 | 1.07 and 1.13 |
| Slowest write in 10 s without moves | | 16 ms | 16 ms | 10 ms |

The floor of a freeze is one commit and two messages, 0.9 to 1.8 ms on this disk. The slowest writes are the disk's own tail,
and not in the freeze. The 50 ms bound needs a disk and CPUs that keep up: single disk stalls have lasted 95 ms, and an
oversubscribed host has delayed a write by 133 ms.

With `--no-retry-refused` and a change stream limited to half of the log's growth, each of four moves converged by throttling:

| Load | `--catch-up-rate` | Writes refused | Slowest admitted write |
|---|---|---|---|
| 8,000 writes/s | 1MB | 60% | 28 ms |
| 32,000 writes/s | 4MB | 63% | 25 ms |

With `--shard-size 8GB --profile-size 3600B --move-count 1`, a shard of 8.6 GiB moves at the default copy rate while it takes
7,950 writes/s. Two of three runs missed the 50 ms bound, outside the freeze.

| Machine | Move | Freeze | Write p99 | Slowest write |
|---|---|---|---|---|
| Quiet host | 188 s | 8.4 ms | 7.0 ms | 23 ms |
| Oversubscribed host | 204 s | 3.2 ms | 49 ms | **132 ms** |
| A test suite shared the disk | 180 s | 5.4 ms | 5.5 ms | **60 ms** |

## Operations per core

```sh
bin/shardgate cluster up --dir D --groups 3 --routers 2 --event-loops 2 --memory 32GB --detach
bin/shardgate bench hot-shard --dir D --move-count 40 --warm-up 8s --duration 4s --no-verify
bin/shardgate bench --dir D --players 200000 --concurrency 8000 --warm-up 18s --duration 12s --moves --no-verify
```

85% reads and 15% purchases through the Java client, 1 KB profiles, Zipf 0.99, one move always running. Each `bench` ran on a new
cluster, alternating with release 0.1.0: twice at saturation, and three times for the hot shard.

| | Release 0.1.0 | Before the row layer |
|---|---|---|
| Operations/s at saturation | 581,000 and 657,000 | 676,000 in both |
| Operations per core-second | 43,400 and 44,900 | 42,700 and 41,900 |
| Mean duration of a move at saturation | 2.2 and 1.7 s | 2.7 and 1.3 s |
| Slowest write at saturation | 786 and 765 ms | 404 and 464 ms |
| Hot shard, 40 moves: freeze p50 | 2.1, 1.9 and 2.3 ms | 2.3, 2.6 and 2.1 ms |
| Hot shard, 40 moves: slowest write | 15, 17 and 18 ms | 23, 41 and 17 ms |

Most of the [additional CPU time](../journal/cost-of-safety.md) is in storage nodes, which flush more often to bound a restart.

The goal of 80,000 operations per core-second is missed; the roofline is 90,000. At saturation, the slowest
writes wait in a router for the busiest primary, while reads pass them.

The next table has three runs of `bench --players 200000 --threads 4 --rate 410000`, the reference deployment's whole peak, on
such a cluster. The rate held in each, with no error.

| p99, ms | Goal | With `--moves`, 20 s | Without, 10 s |
|---|---|---|---|
| Reads | 5 | **7.1, 6.9, 5.5** | 3.6, 4.5, 4.8 |
| Writes | 10 | **56, 16, 14** | **11, 12, 30** |

The goals at half of saturation, 1 and 3 ms, are missed too: a `fsync` alone has a p99 of 2 to 4 ms here. The write tail comes from
the primary that holds the busiest shards, whose event loop is 75 to 90% busy at 30,000 writes/s. Give a router at least as many
busy connections as event loops, in equal numbers for each: with three connections on two loops, read p99 was 18 to 159 ms.

Efficiency depends on batching. Below saturation, waking a thread costs more than the request, so fewer event loops and
groups do more per core. At 410,000 operations/s, `--batch-interval 400us` raised 27,800 operations per core-second to 34,200
and 35,600 in two runs, and the median read from 1.0 ms to 1.8 and 2.5 ms. [journal/throughput.md](../journal/throughput.md) has
the roofline and the profiles.

## Peers

```sh
peers/compare --set 'shardgate.options=--groups 2 --routers 1 --event-loops 6 --memory 24GB' \
    --set shardgate.saturation-connections=2048 --set shardgate.concurrency=8000 --set shardgate.compilation-seconds=15
```

One pass on the same 20 server cores, with checked histories; [peers/README.md](../peers/README.md) describes the systems
and tests. Valkey keeps its data in memory and has no router, tokens or request IDs. Both peers use a failure timeout of 1 s.

| | Shardgate, Java client | Shardgate, unpipelined | Valkey 9 cluster | MongoDB 7.0 |
|---|---|---|---|---|
| Slowest write in three moves of 50 MB, at 8,000 writes/s | 14 ms | | 696 ms | 915 ms at 2,000/s |
| Longest write gap in those moves | 7.6 ms | | 613 ms | 887 ms |
| Write outage after `kill -9` of a primary | 265 ms | | 1,568 ms | 1,053 ms |
| Operations per core-second at saturation | 60,083 | 12,713 | 23,590 | 657 |
| Operations/s | 628,522 | 131,677 | 71,986 | 12,310 |
| Read and write p99 at 4,000 operations/s | 1.4, 3.6 ms | 1.2, 2.9 ms | 1.3, 4.0 ms | 2.8, 8.5 ms |

Unpipelined, that is 19 times MongoDB's operations per core (goal 30). Its clients leave that cluster half idle, and an idle
thread's wake-up costs more than a request. The next table gives Shardgate one group and four event loops, and every system 8
server cores. It has the median and range of three passes with `--tests saturation,plain --server-cpus 0-7 --client-cpus 8-31`,
without moves.

| Operations per core-second | Shardgate | Valkey | Ratio | Goal |
|---|---|---|---|---|
| Java client, against the cluster | 72,000 (55,700 to 72,900) | 23,300 (21,300 to 23,900) | 3.1 | |
| Unpipelined, against the cluster | 20,100 (19,200 to 20,200) | The same | 0.87 | 2, and 35,000: missed |
| Plain `HGETALL` and `HINCRBY`, against one unreplicated process with `appendfsync always` | 28,500 (28,100 to 28,800) | 66,000 (58,400 to 66,800) | 0.43 | 0.7: missed |

The kernel's socket calls alone take 21 µs of a router's time for each unpipelined request on these machines.

## Failover

`bin/shardgate bench failover` with default settings, at 20,000 operations/s; 30 trials of each event, in six runs on three
8-core virtual machines. No operation failed, and no other failover occurred. The last two columns are the p99 of the group
without a fault, through the same client and router, in the 3 s before and with the event: the median trial (the worst).

| Event | Goal | Write gap: median (longest) | Other group's reads | Other group's writes |
|---|---|---|---|---|
| None, as a control | | 8 (28) ms | 2.7 (7.1) to 2.8 (5.9) ms | 5.0 (12) to 5.9 (10) ms |
| `kill -9` of the primary | 500 ms | 130 (166) ms | 4.1 (5.6) to 4.0 (5.5) ms | 7.1 (9.9) to 7.0 (9.6) ms |
| Paused primary | 1,500 ms | 1,161 (1,235) ms | 2.9 (6.7) to 2.6 (5.7) ms | 6.0 (15) to 5.3 (13) ms |
| Paused semi-synchronous follower | 300 ms | 24 (26) ms | 2.7 (5.9) to 2.1 (5.6) ms | 5.1 (13) to 4.5 (9.8) ms |
| Planned switchover | 50 ms | 33 (**64**) ms: missed in 2 trials | 2.9 (8.3) to 3.1 (7.7) ms | 5.8 (15) to 5.8 (15) ms |

- Over all trials, every figure is within the target of 1.2 times. One run has too few trials for that on these machines.
  Its worst trial missed the target in 2 of the 6 runs for the control, 3 for the paused primary, and 1 or 2 for each other
  event. Its median trial missed only for the switchover, in 2 runs.
- The figures before a kill include the compilation of the process that the previous trial restarted.
- Both slow switchovers were a cluster's first, which runs code that is not compiled yet.
- After a paused primary, the router takes about 250 ms to send the 5,000 requests that waited.

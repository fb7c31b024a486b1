# Runs of release 0.2.0

These figures were not measured again on 0.3.0, unless [the manual](../docs/performance.md) has them too. They are of release 0.2.0 or a build shortly
before it. "Cold players and large writes", "Tuning below saturation", "Cold start" and "Coordinator" are of builds between 0.2.0 and 0.3.0.

## Method

Unless a section says otherwise, one virtual machine with AMD EPYC cores and 4 GiB for each core holds every process and the load generator.
All replicas share its disk, and `fsync` is on. The generator uses the Java client, new players and [skewed traffic](../docs/reference/bench.md).
Latency is measured in an open loop from the intended send time, retries included. CPU counts every server process.

Each cell lists three runs on new clusters, alternating with release 0.1.0. The machines share their hosts, so runs differ by 20% or more.
Unless stated, every history passed `verify` and no client saw an error. Each section names the arguments of this command:

```sh
tools/measure.py --rounds 3 --launcher OLD/bin/shardgate --launcher bin/shardgate ARGUMENTS
```

[Scenarios](../docs/reference/bench.md#larger-experiments) has further experiments and 64 groups. [The journal](performance-runs.md) compares these figures with
their goals, and has the earlier comparisons with other databases, which were not repeated on this version.

## Real players

A real player has 300 KB on average. Storage nodes have 2 GiB, and 682 MiB of page cache.

### A moving hot shard

`moves --quick --node-memory-mib 2048 -- --shard-size 1GB --active-players 1500 --players 200 --warm-up 10s --duration 2s --after-switch 3s`

On 32 cores, a shard of 1 GB takes 8,000 purchases, 4,000 reads and 30 logins a second. It fits in memory, so this is easier than a
production shard. Each run has the cluster's first move, and an equally long control window without one.

| | Release 0.2.0 | Release 0.1.0 |
|---|---|---|
| Slowest write, ms | 35, 22, 15 | 21, 19, 19 |
| The same in the control window | 20, 53, 13 | 11, 11, 10 |
| Write p99, ms | 10.5, 9.0, 8.0 | 13.2, 8.6, 7.6 |
| Write p99 of the worst phase, over the control's | 2.8, 1.4, 1.9 | 2.3, 1.6, 1.9 |
| Freeze, ms | 3.9, 3.9, 3.4 | 5.3, 6.1, 2.0 |
| Read p99 in the 2 s after the switch, over that before the move | 1.6, 1.2, 1.0 | 1.7, 1.6, 0.8 |
| Duration of the move, s | 5.1, 4.5, 4.7 | 12.2, 11.9, 10.9 |

A move needs spare CPU. With all processes on 8 cores and a shard of 1.5 GB, the slowest write took 8.6 s in one run of a slightly earlier
build; on 0.1.0, 3,349 operations failed. [Larger shards](real-player-moves.md) have only single runs.
With 1 GB on 8 cores it took 110 ms in one run, against 15 ms in the control; [a CPU budget](background-budget.md) showed no reliable gain.

### Cold players and large writes

A shard moves at 8,000 writes/s, with resends after 100 to 500 ms. Six nodes share one disk that sustains 620 MB/s. Each cell has three alternating runs on 32 cores.

| `tools/measure.py` | After 0.2.0 | 0.2.0, stopped during its move |
|---|---|---|
| `cold-shard --quick -- --warm-up 12s --duration 5s` | No failure; slowest write 79, 126, 55 ms | 44,331, 29,867, 18,376 failures in 18 s |
| `large-write-moves`, whose writes of 4 KB and catch-up exceed that disk | No failure. The move aborts with that reason | Goodput falls below 30% |

### Throughput, logins and disk space

`rows -- --players 28000 --duration 60s`

One group on 8 cores holds 8.4 GB, four times a node's memory, with 2,863 active players. Each pair of runs had its own machine.
Saturation lasts 60 s, which is short for steady compaction.

| | Release 0.2.0 | Release 0.1.0 |
|---|---|---|
| Operations/s at saturation, 15% writes | 71,000, 85,700, 73,700 | 56,400, 59,600, 51,300 |
| The same per core-second | 12,500, 14,000, 12,500 | 8,900, 9,400, 8,200 |
| Bytes written per operation | 888, 901, 822 | 919, 1,066, 971 |
| Purchases/s at saturation | 28,000, 34,100, 25,400 | 29,000, 30,000, 23,200 |
| At 6,400 operations/s: per core-second | 4,230, 3,490, 2,970 | 3,040, 3,040, 2,700 |
| There, read p99, ms | 2.6, 3.9, 6.4 | 1.7, 1.3, 2.1 |
| There, write p99, ms | 5.0, 7.2, 11.3 | 3.8, 3.1, 4.7 |
| Cached login at 100/s: p50; p99, ms | 1.7, 1.8, 2.8; 22, 22, 34 | 5.1, 4.4, 6.9; 30, 32, 40 |
| Cold login at 100/s: p50; p99, ms | 3.5, 4.0, 4.6; 32, 23, 36 | 6.6, 5.1, 9.9; 47, 25, 35 |
| CPU of a cold login, ms | 2.9, 2.7, 3.4 | 5.5, 4.8, 5.4 |
| Tables of one replica, GB | 2.2, 2.3, 2.2 | 4.4, 4.5, 4.4 |
| Bulk load, MB/s | 90, 102, 94 | 54, 56, 50 |
| Errors | 0, 0, 0 | 0, 2,948, 1,187 |

[The journal](cache-misses.md) has the figures for active players that do not fit in the cache.

| `hash-churn key-listing`, on 8 cores | Release 0.2.0 | Release 0.1.0 |
|---|---|---|
| Read of a hash after 100,000 fields came and went, over an untouched one | 1.02, 1.03, 1.00 | 10.0, 10.4, 10.6 |
| `SCAN` calls that list one player's keys | 1, 1, 1 | 977, 977, 977 |

### Failover

`failover --quick --node-memory-mib 2048 -- --players 4000 --warm-up 10s`

Two groups on 8 cores take 20,000 operations/s. Each figure is the worse of a run's two trials, in ms.

| | Release 0.2.0 | Release 0.1.0 |
|---|---|---|
| Write gap after `kill -9` of the primary | 281, 206, 187 | 295, 532, 265 |
| Write gap with a paused primary | 1,231, 1,150, 1,177 | 1,246, 1,277, 1,229 |
| The other group's write p99 meanwhile | 16, 9, 9 | 974, 85, 306 |
| Write gap with a paused follower | 16, 14, 12 | 25, 27, 25 |
| Write gap of a planned switchover | 116, 83, 92 | 78, 150, 127 |

From 1 s after a kill, read and write p99 were no higher than before it, on both versions.

## Small players

A small player has a profile of 1 KB. `cluster up` sizes the nodes, and the page cache is not limited.

### Moves at 8,000 writes/s

| `small-moves -- --move-count 10 --duration 2s --after-switch 300ms`, on 32 cores | Release 0.2.0 | Release 0.1.0 |
|---|---|---|
| Slowest write of a cluster's first ten moves, ms | 17, 19, 16 | 20, 26, 17 |
| The same in the control windows | 9, 73, 10 | 12, 12, 11 |
| Median of each move's slowest write, ms | 10.9, 9.9, 9.2 | 10.1, 9.6, 11.3 |
| The same in the control windows | 6.7, 6.7, 6.3 | 9.5, 7.5, 5.2 |
| Median freeze, ms | 2.5, 2.2, 2.0 | 2.0, 2.1, 1.8 |
| Mean duration of a move, ms | 400, 362, 358 | 478, 462, 453 |

With followers that apply 5 s late, a move is shorter than on 0.1.0, but delays writes more:

| `small-moves-lag -- --move-count 3 --after-switch 1s`, on 8 cores | Release 0.2.0 | Release 0.1.0 |
|---|---|---|
| Longest move, s | 1.7, 1.5, 1.5 | 7.3, 7.8, 7.4 |
| Slowest write, ms | 85, 66, 61 | 29, 34, 33 |

### Operations per core

There are 200,000 players, with 85% reads and 15% purchases unless stated.

| Load and arguments | Figure | Release 0.2.0 | Release 0.1.0 |
|---|---|---|---|
| Three saturated groups on 32 cores, always with a move; history not checked: `small-game -- --duration 8s --no-verify` | Operations/s | 430,000, 548,000, 555,000 | 550,000, 626,000, 646,000 |
| | Per core-second | 26,300, 29,800, 28,200 | 36,400, 39,900, 35,500 |
| | Completed moves | 11, 11, 12 | 2, 4, 9 |
| One saturated group on 8 cores: `small-purchases -- --write-share 0.15` | Operations/s | 217,000, 237,000, 223,000 | 176,000, 205,000, 200,000 |
| | Per core-second | 46,400, 48,000, 47,700 | 35,500, 40,400, 40,600 |
| The same with only purchases: `small-purchases` | Purchases/s | 50,900, 52,800, 51,100 | 35,600, 37,300, 46,700 |
| | Per core-second | 11,500, 11,700, 11,300 | 10,400, 11,600, 15,500 |
| One group on 8 cores at 6,400 operations/s: `small-steady` | Per core-second | 4,290, 3,550, 3,690 | 3,890, 3,400, 3,410 |
| | Median read, ms | 1.2, 1.5, 1.4 | 0.4, 2.1, 2.2 |
| | Median write, ms | 1.9, 2.5, 2.3 | 1.2, 6.4, 6.8 |

On 32 cores with moves, this version does about a quarter less per core than 0.1.0. Below saturation, waking a thread costs more than the
request, so routers [batch requests](../docs/reference/configuration.md#cpu-time-and-latency).

### Tuning below saturation

`small-steady -- --players 20000 --warm-up 35s --duration 12s`, with [these settings](../docs/reference/configuration.md#cpu-time-and-latency) in `--cluster-options`.
Four clusters on 8 cores each shared one disk. Latencies are medians of three runs.

| Settings | Operations per core-second | Read p50; p99, ms | Write p50; p99, ms |
|---|---|---|---|
| Release 0.2.0 | 4,449, 4,411, 4,920 | 1.25; 3.4 | 2.25; 5.3 |
| Defaults | 4,251, 4,358, 4,755 | 1.26; 3.4 | 2.26; 5.0 |
| `--third-copy-interval 20ms` | 4,707, 4,965, 5,271 | 1.23; 3.1 | 2.22; 5.1 |
| And `--prefer-primary-reads --event-loops 1` | 5,217, 5,179, 5,758 | 1.31; 3.7 | 2.27; 6.0 |
| And `--batch-interval 0s` | 3,990, 4,243, 4,240 | 0.47; 2.6 | 1.52; 4.7 |

With 16 routers, the fourth row's settings gave 3,500, 3,477 and 2,472 operations per core-second, against 2,926, 2,886 and 2,814 on 0.2.0.

## Cold start

```sh
taskset -c 0-3 bin/shardgate cluster up --dir D --groups 2 --memory 13824MiB --detach
bin/shardgate bench game --dir D --players 1000 --rate 20000 --warm-up 0s --duration 12s
```

| Generator and host | Figure | After 0.2.0 | Release 0.2.0 |
|---|---|---|---|
| On 8 other cores of an idle machine | Read p99, ms | 209, 74, 93 | 2,091, 4,764, 2,804 |
| | Write p99, ms | 146, 66, 78 | 2,212, 2,619, 2,312 |
| | Retries | 0, 0, 0 | 75,801, 116,899, 75,175 |
| On the same cores, with a load average of 37 to 128 on 32 cores | Write p99, s | 3.9, 0.8, 1.8 | 10.4, 9.3, 8.6 |
| | Retries | 45,824, 0, 1,579 | 55,604, 86,747, 84,974 |
| | Operations/s | 20,300, 20,100, 20,200 | 7,100, 5,900, 8,700 |

This cluster runs without the optimizing compiler, which [lowers its peak](cold-start.md) from 138,000 to 59,000 operations/s.

## Slow members, overload and distance

These are single runs of builds since 0.1.0, unless several are given. Each link has the method and the failed attempts.

| Data, load and hardware | Event | Result |
|---|---|---|
| [Slow members](slow-members.md): 6,400 operations/s on three separate 4-core machines | The primary's disk is limited to 100 or 20 IOPS | Switchover after 0.7 to 0.8 s in three trials |
| | Its network gets 100 ms of delay | After 0.8 to 0.9 s in three trials |
| | It loses 10% of its packets | After 2.4 and 2.7 s |
| [Overload](overload.md): real players, one group on 8 cores | Logins at 3.5 times the capacity | Goodput stays at the capacity, and no purchase fails |
| | 64; 256 connections scan | Median login 1.3; 1.2 times as long |
| | A batch job, on nodes of 2 GiB | Read p99 2.8 and 3.3 times as long; write p99 1.9 and 2.8 times |
| [Distant moves](paced-import.md): 8,000 writes/s, on 8 cores with an injected delay | Four moves each over round trips of 12, 30, 80 and 150 ms | Slowest write 78, 84, 541 and 194 ms |
| | A drain and a balancer move over each | 937, 85, 154 and 182 ms. The first preceded a fix of the throttle. |
| [Two regions](regions.md) 80 ms apart: 4,000 operations/s each, on separate 4-core machines | Local traffic on a pool | p99 is 0.92 to 1.05 times that of one region; single pairs 0.83 to 1.31 |
| | 90% of a pool's traffic changes its region | Its shards follow in 25 to 40 s; the median write falls from 86 to 8 ms |
| | The link is cut | Both regions serve their pools. In the one without a coordinator majority, a killed primary is replaced only after the cut. |

## Coordinator

One run of `tools/fleet/coordinator_load.sh`: three real coordinators, 1,200 busy synthetic nodes, 300 routers and 16,384 shards, all on 4 shared cores.
The elected coordinator used 0.94 cores, and **`status` timed out** at that size. An election caused no failover, but took 19 s until every shard was
reported. All 400 primaries were replaced in 2.9 s.

## Self-healing

These figures are from separate virtual machines with 2 cores each and default settings. Three clusters each had
two groups, three coordinators, three spares and three routers in three zones, under `bench --rate 3000 --players 100000`. Every
history passed `verify`. The round trip was 2 ms or more, and the machines' speeds differ by up to a factor of two.
[The journal](self-healing-runs.md) has each trial.

| Event | Goal | Result | Trials |
|---|---|---|---|
| A follower's host is dead, and the primary is killed and restarted | Writes within 2 s of that process's recovery | 0.4 to 1.0 s | 5 |
| No router reaches a primary | Write gap of 1.5 s; at most 3 s | 0.84 to 0.92 s | 3 |
| A member stays down | A spare after 5 minutes | Replaced after 304 s, and verified 6 to 8 s later | 3 |
| A zone is lost | Failover without an operator | Write gap of 1.3 s; 1.9 and 2.1 s if it had the elected coordinator | 3 |
| Each remaining primary is then killed and restarted | Writes within 2 s of that process's recovery | 0.4 to 1.0 s | 6 |
| A follower stays dead while 4 GB are written; one group with 10 MB of data on 1,200 MiB volumes | The group keeps serving | No error, and at least 543 MiB free | 1 |

A group with one dead member takes no writes while its primary restarts. That whole gap was 5.4 to 9.8 s, including 1 s between
the kill and the start.

## Import

This is of a build between the releases.
`shardgate import` of 4,000 exported players, 1.2 GB, into one group that shares four cores of an overloaded host with it: 33, 28 and 21 MB/s, in 320 MB of memory.
Between those runs, the bulk load of `bench real-players` on 0.2.0 reached 37, 29 and 25 MB/s. The servers' CPU limits both. A million keys of 110 bytes took 48 s.

## `peers/compare` on a build between the releases

Three verified runs of 2349b34c on an idle 32-core machine. Valkey and MongoDB ran in turn with them, but together exceeded the harness's timeout of 230 s each time, so there is no comparison.

| | Java client | Unpipelined |
|---|---|---|
| Operations per core-second at saturation | 35,700, 37,700, 34,900 | 9,800, 8,000, 9,900 |
| Read p99 at 4,000 operations/s, ms | 3.9, 4.0, 3.9 | 4.5, 4.5, 4.8 |
| Write p99, ms | 5.6, 6.0, 5.6 | 6.2, 5.9, 6.7 |
| Slowest write in three moves of 50 MB, ms | 27, 22, 20 | |
| Write outage after `kill -9`, ms | 146, 128, 121 | |

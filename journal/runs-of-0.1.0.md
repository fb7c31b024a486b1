# Scenario and fleet runs of release 0.1.0

These are the complete runs behind the summary in [docs/reference/bench.md](../docs/reference/bench.md#larger-experiments). They describe release 0.1.0 (commit 9a8acca) and the
builds before it, which had another row layout, a fixed copy rate and no fair queues.

## Scenarios

`bin/run-scenario EXPERIMENT` starts a local cluster, runs one experiment, checks its history and deletes the cluster.
It needs `jq`. [docs/reference/bench.md](../docs/reference/bench.md) describes the workloads.

Unless its section says otherwise, each figure is from one run on a virtual machine with 32 AMD EPYC cores and 128 GiB, which held every process and the
generator, with `fsync` on. Every history passed `verify`. All figures except the balancer's were measured on release 0.1.0.

### Stale routers

`bin/run-scenario stale-routers`: 200 routers and 3 groups. 100 routers carry 5,000 operations/s. The other 100 get no
map updates during each round, and then send purchases to the changed shard. No client saw an error.

| Missed changes | Coordinators | Stale writes refused | Most extra hops of one router | Allowed |
|---|---|---|---|---|
| One move | running | 100 | 1 | 1 |
| A move and a move back | running | 100 | 1 | 2 |
| Three moves, ending at the first owner | running | 100 | 1 | 3 |
| A planned change of primary | running | 100 | 1 | 1 |
| A planned change, a move and a move back | running | 100 | 1 | 3 |
| Two moves | killed | 200 | 2 | 2 |
| A killed primary | killed | 0 | 0 | 1 |
| A move, and the former primary killed | killed | 0 | 0 | 2 |
| A move, a failover and a move back | killed | 100 | 1 | 3 |

A router whose primary is dead asks the other members first, so it sends no stale write.

### Lag spike

`bin/run-scenario lag-spike`: 4 groups, 2 million sessions, 100,000 operations/s, 5 s of lag, 8 s for each mode. No client
saw an error.

| Lag | Reads on primaries | Second hops | Read p99 | Write p99 | Against no lag (target 1.5) |
|---|---|---|---|---|---|
| None | 0.00% | 0.00% | 4.2 ms | 5.6 ms | |
| Apply, both followers | 0.00% | 0.00% | 2.7 ms | 4.3 ms | 0.6 and 0.8 |
| Receive, asynchronous follower | 0.00% | 0.01% | 14.0 ms | 18.9 ms | 3.3 and 3.4: missed |
| Both, during moves | 0.00% | 0.01% | 3.5 ms | 6.5 ms | 0.8 and 1.2 |

`bin/run-scenario session-memory`: the live heap is the same after 20,000 and after 2 million sessions, 9.6 MB on a router
and 279.5 MB on a storage node.

`bin/run-scenario overload` confines a whole group to one core and offers five times its capacity for 5 s under receive
lag. These figures are from the same steps with fixed rates, on 10 cores of a shared machine: 200,000 operations/s offered,
against a capacity of 34,000.

| Figure | Value |
|---|---|
| Answered each second | 47,000 reads and 7,700 writes |
| Longest write gap | 235 ms |
| Admitted reads | p50 43 ms, p99 360 ms; 4.2% on the primary |
| Admitted writes | p50 446 ms, p99 1.2 s |
| Time to `TRYAGAIN` | p50 11 ms, p99 795 ms; an excess write first waits for half of its timeout |
| Goodput back after the spike | 1.1 s |

If the semi-synchronous follower is lost while the other one receives the log late, each write takes at least that delay,
because a commit needs a second copy. `bin/run-scenario lost-follower` runs this case; it has no figures at full size.

### Balancer

`bin/shardgate bench balancer --rate 2000 --players 20000`, on 4 groups and 64 shards, beside other work on the machine: the
busiest group went from 2.93 to 1.05 times the mean load in 6 moves and 10.4 s. No move followed in the next 40 s.

### Every command, and large requests beside small ones

`bin/run-scenario wide`, three runs on a virtual machine with 8 AMD EPYC cores and 32 GiB whose host was shared: one group,
one router, and 5,000 small game operations/s throughout. Times are in milliseconds. Small inputs are a hash of 16 fields
and a string of 100 bytes; large ones have 3,000 fields (300 KB) and 4 MB. The RESP commands are plain, so their reads are
fresh; the Java client's are in a session. These figures are for plain RESP increments; `bench wide` sends those with request IDs.

| Median, middle run | Small, RESP | Small, Java | Large, RESP | Large, Java |
|---|---|---|---|---|
| `HGET` `HEXISTS` `HLEN` `EXISTS` `TYPE` `KEYVERSION` | 0.5-0.6 | 0.3-0.4 | 0.6-1.4 | 0.3-0.7 |
| `HGETALL` `HKEYS` `HVALS`, `HMGET` of all fields | 0.5 | 0.3 | 5.1-7.0 | 3.9-6.1 |
| `HSCAN`; `SCAN` | 0.6; 2.0 | 0.4; 2.1 | 2.8; 2.3 | 2.4; 2.1 |
| `GET` `MGET` | 0.5 | 0.3-0.4 | 10-11 | 8.5-9.3 |
| `HSET` `HMSET` of all fields | 1.0-1.4 | 1.1-1.3 | 12-13 | 11-12 |
| `SET` | 1.0 | 1.1 | 48 | 49 |
| `TXN`, `DEL` and the other writes | 0.9-1.2 | 1.0-1.2 | 1.0-1.8 | 1.0-1.4 |
| `WATCH` to `EXEC` | 1.7 | | 2.3 | |

A value above 256 KiB is logged at 128 KiB per millisecond, so that small writes commit in between.

The next table has the small requests' p99 in each run. The figure in parentheses is the control: the same p99 in the
alternate seconds, without the case. In the Java rows, the large requests and the small ones share one client.

| Case | Client | Its median | Small read p99 | Small write p99 |
|---|---|---|---|---|
| None, before the first case | | | 0.8, 1.7, 1.3 | 2.4, 3.9, 2.9 |
| Every command on large inputs, twice a second | RESP | | 1.2 (0.6), 2.5 (2.0), 2.4 (1.6) | 3.5 (1.4), 5.6 (4.0), 4.9 (3.4) |
| | Java | | 0.8 (0.6), 2.1 (1.6), 2.8 (2.1) | 2.1 (1.7), 4.7 (3.7), 6.1 (4.9) |
| `HGETALL` of 75 KB to 2.4 MB, 50/s | RESP | 3.2-4.7 | 1.2 (1.1), 1.5 (1.1), 0.7 (0.6) | 3.0 (2.5), 3.2 (2.7), 1.9 (1.7) |
| | Java | 2.8-4.5 | 1.8 (1.6), 0.8 (0.8), 0.8 (0.7) | 4.0 (3.5), 2.0 (2.0), 1.9 (1.9) |
| `GET` of 4 MB, 20/s | RESP | 8.3-9.2 | 1.5 (1.5), 3.0 (0.9), 3.1 (3.1) | 4.3 (3.6), 27 (2.4), 5.8 (6.5) |
| | Java | 6.3-10 | 0.7 (0.9), 1.2 (0.9), 2.8 (2.8) | 1.9 (2.5), 2.8 (2.5), 5.2 (6.1) |
| `SET` of 4 MB, 5/s | RESP | 46-48 | 1.0 (0.9), 1.2 (1.1), 1.7 (1.1) | 3.1 (3.6), 3.3 (2.8), 4.1 (2.9) |
| | Java | 48-50 | 1.2 (1.3), 2.0 (2.0), 1.3 (1.1) | 3.4 (3.2), 4.5 (4.5), 3.5 (3.3) |
| `TXN` of 10,000 steps, 5/s | RESP | 54-57 | 2.3 (3.5), 2.0 (1.6), 3.1 (2.5) | 4.6 (8.0), 4.8 (3.5), 6.2 (4.5) |
| | Java | 56-59 | 3.5 (2.8), 1.8 (1.6), 2.3 (1.7) | 7.1 (5.9), 3.9 (3.5), 4.7 (3.6) |
| 1,000 `INCR` of one key at once; 1,000 `GET` | RESP | 27-82; 11-26 | 4.0 (4.0), 5.2 (4.9), 0.8 (0.8) | 8.6 (8.1), 12 (10), 2.3 (2.4) |
| | Java | 9.5-18; 3.1-4.9 | 4.2 (4.0), 6.3 (5.6), 2.0 (1.1) | 8.9 (7.5), 15 (11), 4.4 (2.6) |

On this disk, three unrelated processes that write as much as the `SET` case, at the same pace, add 0.1 to 0.4 ms to the
p99 of a small sync. A control also includes the flushes and collections that its case defers. The cause of the one p99
of 27 ms is unknown. Large requests still delay small ones in these ways:

- A write of many small values is one log entry, so the group's small writes wait for its transfer and sync.
- A large write executes again, while its shard's other writes wait, if one of its keys changed during its trial run.
- Beyond 24 MiB of unsent large messages, a process sends them whole. Messages that each exceed 24 MiB have a separate
  limit, a sixteenth of the heap.
- A process with less than 768 MiB of `--memory` stops for garbage collection, and large values make that frequent. Give
  routers at least that much.

These RESP requests and pipelines ran on the same machine, beside one serial reader and one serial writer instead of the
game workload. Each figure is the median of seven requests, and each range is of three runs.

| Request | Time | Slowest small read beside it | Slowest small write |
|---|---|---|---|
| None | 100 | 1.3-3.4 | 2.6-5.0 |
| `HGETALL` of 32 MB | 108-130 | 2.7-5.2 | 4.1-6.3 |
| `HSET` of one field of 4 MB | 49-57 | 2.4-3.4 | 3.3-7.6 |
| `HSET` of 30,000 fields of 100 bytes | 259-288 | 5.5-10 | 14-17 |
| `MGET` of 10,000 keys | 45-54 | 1.8-2.6 | 2.5-5.2 |
| `MULTI` with 9,000 `SET` | 73-92 | 3.7-5.3 | 4.4-7.2 |
| Pipeline on 50,000 keys: `SET` | 423-465 | 5.6-6.9 | 15-18 |
| Pipeline on one key: 500 short `TXN` | 23-29 | 1.1-2.4 | 1.8-3.7 |
| Pipeline on one key: 500 `SESSION` writes | 26-54 | 1.3-3.7 | 2.9-5.5 |
| Pipeline on one key: 500 pairs of `INCR` and `GET` | 691-1,037 | 2.7-4.3 | 3.6-7.6 |

The last row takes one commit for each write; the Java client runs such calls concurrently.

### Other mixes

The workloads of `bin/run-scenario mixes` at a reduced size, on the machine and cluster of the previous section: 10,000
operations/s, one run of 5 s each. No client saw an error. Times are p50 and p99 in milliseconds.

| Mix | Java reads | Java writes | RESP reads | RESP writes |
|---|---|---|---|---|
| 15% writes | 0.7, 4.5 | 2.2, 8.8 | 0.4, 1.2 | 1.2, 2.8 |
| 50% writes | 0.4, 2.0 | 1.3, 4.4 | 0.5, 1.7 | 1.4, 3.9 |
| 50% writes, one player | 0.4, 1.7 | 1.3, 3.9 | 0.4, 1.1 | 1.3, 2.7 |
| 85% of reads are logins | 0.7, 4.2 | 1.6, 6.0 | 0.6, 1.6 | 1.3, 3.0 |

### Data larger than memory

`bin/run-scenario larger-than-memory` gives each node of one group 400 MB for 4 GB of 4 KB profiles, and keeps the table files
out of the page cache. It measures a stream of 3,000 operations/s on 1,000 cached profiles beside three loads of 10,000 uniformly
random operations/s. It needs Linux and Python 3.

These are three runs each on virtual machines with 32 and 8 AMD EPYC cores, which also ran the router and the generators, and whose
hosts were shared. No client saw an error, and every history passed `verify`. The table has the cached stream's p99 in milliseconds.

| Load | Reads, 32 cores | Writes, 32 cores | Reads, 8 cores | Writes, 8 cores |
|---|---|---|---|---|
| Cold profiles | 1.2, 1.4, 2.9 | 3.7, 3.6, 7.0 | 3.3, 6.4, 4.4 | 7.8, 17, 9.8 |
| Cached profiles | 0.9, 2.3, 1.0 | 2.7, 4.5, 2.7 | 2.0, 1.7, 4.2 | 4.5, 3.4, 8.9 |
| Cached profiles, while an unrelated program takes the disk reads and CPU time of the cold load | 1.6, 4.5, 2.7 | 4.7, 13, 6.2 | 2.4, 3.1, 4.9 | 5.3, 5.5, 8.7 |

On 32 cores, cold requests delay cached ones about as much as the unrelated program does, or less; their own read and write p99 are 3.0 to 5.8
and 5.1 to 9.7 ms. On 8 cores they do, because the nodes' read threads take 2.4 of the shared cores. There, beside 3,000
operations/s, the read p99 was 1.4, 4.0 and 1.6 ms if they were cold, and 1.3, 2.6 and 1.8 ms if they were cached. With
`--concurrency 256`, the cold load alone reaches 22,100 to 24,000 operations/s on 8 cores. A cold operation reads the disk 1.7 times.

In the next table the disk is the limit: a `blkio` control group allowed the three nodes 8,000 reads/s together. It has the
range of three runs.

| Cold load | Cold operations answered each second | Cached stream's read p99 | Its write p99 |
|---|---|---|---|
| `--concurrency 256` | 4,140-4,180 | 5.5-6.9 | 13-14 |
| `--rate 7000 --no-retry-refused` | 4,010-4,070 | 4.9-7.9 | 10-16 |

Excess cold requests get `TRYAGAIN`, and some excess writes `TIMEOUT`. A scan of a large hash runs on the read threads even if its
rows are in memory, so it shares the queue of the cold requests.

## Fleet measurements

The reference fleet is 64 groups, 200 routers, 3 coordinators and 512 shards: 395 processes. Each figure is from one run
unless several values are given. [docs/operations/deployment.md](../docs/operations/deployment.md#sizing) derives machine sizes from them.
All figures were measured on release 0.1.0.

### One machine

`tools/fleet/local_fleet.py --dir D` on an otherwise idle 32-core AMD EPYC VM with 128 GiB. It runs `cluster up`, then
10,000 operations/s with constant moves for 60 s, and kills or pauses a primary every few seconds.

| Figure | Requirement | Measured |
|---|---|---|
| Ready after | 120 s | 29 s |
| Idle CPU | under 2 cores | 1.70 cores just after start-up; 1.50 after the load |
| Memory (proportional set size) | | 34 GiB; 37 GiB after the load |
| Violations, client errors | none | none in 996,598 operations |
| Failovers | only of failed primaries | Only in the 4 groups with a kill and the 2 with a pause |
| Longest write gap after a pause | 1.5 s | 1.21 s, 1.31 s |
| Moves | | 315, all completed; freeze p50 2.8 ms, maximum 18.8 ms |
| Read, write p99 | | 8.0 ms, 11.8 ms |

An idle storage node sends heartbeats every 300 ms instead of every 100 ms. With more than six processes for each core,
`cluster up` also turns the JVM's optimizing compiler off.

### Separate machines

| Machines (AMD EPYC VMs, 4 GiB for each core) | Processes on each |
|---|---|
| 64 with 4 cores | 3 storage nodes of different groups, `--memory 4GiB --cores 2` |
| 50 with 4 cores | 4 routers, `--memory 1GiB --cores 1` |
| 3 with 2 cores | 1 coordinator |
| 16 with 4 cores | 1 `bench` with 125,000 sessions and 12 or 13 routers |
| 1 with 8 cores | The `bench` processes that move shards |

The cluster was deployed with `coordinator`, `storage`, `router`, `group add` and `cluster init`, with secrets and
without TLS. The data set is small and fits in memory. The VMs share hosts and talk through software tunnels: a round
trip takes at least 2 ms, and processor speeds can differ by a factor of two. The host withheld 2% of the median storage
machine's CPU time, and half of the worst one's. Latencies describe those machines.

#### Peak traffic with faults

```sh
# Generators 1 to 15. Generator 0 has --rate 2000 --duration 15s --lag-mode apply,receive --coordinator ...
bin/shardgate bench lag-spike --router ... --dataset peak --generator-count 16 --generator-index I --players 125000 \
  --sessions 125000 --rate 27400 --connections 13 --warm-up 20s --duration 240s --no-verify --history I.history
bin/shardgate bench --coordinator ... --moves --rate 300 --players 2000 --duration 240s    # two of these
bin/shardgate bench hot-shard --coordinator ... --background-rate 200 --move-count 16 --move-interval 2s
bin/shardgate verify *.history
```

Newly started processes got the whole load at once. There were 2 million sessions with Zipf 0.99, so one player took about
8% of the traffic, and the hot shard took 8,000 purchases/s. All followers lagged by 5 s in two phases. After 90 s a storage
machine was destroyed, and it was not replaced. Run 2 had 63 storage machines, three of them with four nodes. The build also
logged slow commits and event loop iterations. [The journal](fleet.md) has the runs of earlier builds, with their misses.

| Figure | Goal | Run 1, 240 s | Run 2, 211 s |
|---|---|---|---|
| Reads/s of the 15 generators, all that was offered | 350,000 | 349,070 | 349,068 |
| Writes/s | 60,000 | 62,219 | 62,203 |
| Violations | none | none in 113 million operations | none in 100 million |
| Client errors after retries, warm-up included | | 0 | 0 |
| Read p50, p99 (median generator) | | 8, 41 ms | 9, 77 ms |
| Write p50, p99 | | 15, 69 ms | 16, 166 ms |
| Slowest operation | | 1.4 s | 1.6 s |
| Failovers | the lost primary | 1 | 1 |
| Reads on primaries under lag | 10% | 0.0% | 0.0% |
| Second hops under receive lag: 40 routers; 13 with little traffic | 2% | 0.35%; 0.6% | 0.35%; 0.6% |
| Moves completed, aborted | all end unaided | 247, 3 | 208, 3 |
| The hot shard's among them | | 14, 2 | 16, 0 |
| Share of the time with a move running | | 99% | 91% |
| Freeze p50, maximum | under 50 ms | 8.5, 46.6 ms | 9.5, 41.7 ms |
| The same for the hot shard | under 50 ms | 17.9, 46.6 ms | 16.0, 41.7 ms |
| Hot shard's write p99; slowest write | | 93; 182 ms | 206; 441 ms |

The margin to 50 ms is small, because a move waits until both groups commit quickly but cannot prevent a later stall. The hot shard's
completed moves took 2 to 37 s. Each aborted move had made no progress for 20 s, and named the latency that did not fit its budget.
Four of the six had a primary on the machine with half of its CPU time. Seven further requests named a target group that had lost a member,
and timed out after 60 s without starting a move.

#### 1,020 processes

189 groups, 450 routers and 4,096 shards, on the same machines: nine processes on each, with `--memory 1GiB --cores 1`.
The new processes got 80,000 operations/s at once (Zipf 0.8). After 60 s, with 20 moves running, all routers were killed and
restarted, and 5 s later the elected coordinator was paused for good.

| Figure | Measured |
|---|---|
| Groups that changed their primary | none |
| The cold start | No error; the backlog was cleared in 9 s |
| First answers; backlog cleared | 9 s and 18 s after the routers were killed |
| Client errors | 57,930: operations that reached their 10 s timeout in that outage. None before or after it. |
| Next coordinator elected | after 2 s |
| Moves | all 20 completed; freezes of at most 15 ms |
| Violations in 9.9 million merged operations | none |

Nine routers that start together on four cores need about 9 s, so restart routers in stages.

#### Throughput and its limits

The figures from here on are of commit 0448a84 or earlier, in which a freeze takes two commits and routers do not limit their probes.

| Load, 16 generators | Operations/s | Read p50, p99 | Errors |
|---|---|---|---|
| 8,192 in flight, Zipf 0.8 | 474,000 (403,000 reads, 72,000 writes) | 12, 59 ms | 0 |
| 512,000/s offered, Zipf 0.99, 63 groups | 512,000 | 18 ms, 5.5 s | 805 |

The machines were about half busy in both runs. The first is limited by the network's latency. The second is past the
limit: its last seconds had a backlog, probably on the group of the busiest player.

| 6,400 operations/s for each group, Zipf 0.8 | 8 groups, 24 routers (three clusters) | 63 groups, 200 routers | Ratio |
|---|---|---|---|
| Operations for each core-second of the server processes | 5,458, 5,552, 5,641 | 5,801 | 104% |
| The same for all busy cores of their machines | 2,175, 2,205, 2,254 | 1,842 | 84% |
| Share of those cores outside the server processes | 59 to 61% | 68% | |

The target ratio is 80%. The CPU outside the processes is the test network: its tunnel daemons, virtual devices and the
kernel's receive path. The last, which a real network has too, is about 13% of the busy cores.

#### Thin connections

The fleet has 38,400 connections between routers and storage nodes, so each carries about ten requests a second and
almost nothing is batched. An operation costs 110 µs in storage nodes and 62 µs in routers. With
`ClientSettings.setShardAffinityEnabled` (`bench --shard-affinity`), each router gets only a part of the shards.

| 410,000 operations/s, two runs each | Server processes | Their machines | Read p50 | Read p99 |
|---|---|---|---|---|
| Default, 13 connections for each client | 67.9, 68.1 cores | 220, 220 cores | 11.5, 10.6 ms | 41, 75 ms |
| Affinity, 16 connections | 67.6, 68.2 | 195, 196 | 11.3, 11.0 | 127, 156 |
| Affinity, 200 connections | 74.0, 74.0 | 208, 210 | 23.5, 23.5 | 314, 335 |

Affinity saves packets, 11% of the machines' CPU here, but none of the servers' own CPU, and it worsens the tail. It is off
by default. Use it only where packets are the limit.

#### A large move

`bench hot-shard --shard-size 19GB --profile-size 16KiB --move-count 1`, under 8,000 purchases/s, on six 3-core storage
machines with 12 GiB and `--memory 4GiB`. This is the largest shard that their 24 GiB of disk hold; 23 GB has not been measured.

| Figure | First move | Move back |
|---|---|---|
| Copied to each of three members | 20.5 GB | 20.8 GB |
| Whole move; freeze | 513 s; 17 ms | 531 s; 18 ms |
| Client errors, retries | none | none |
| Violations | none in 7.9 million operations | none in 9.5 million |
| Write p50, p99 | 11, 36 ms | 12, 45 ms |
| Slowest write (bound 50 ms) | **120 ms** | **265 ms** |
| Slowest write in the minute before the move | 149 ms | 223 ms |
| Slowest `ping` between the machines | 90 ms | 137 ms |

These machines miss the bound without a move too. The second column includes the deletion of the source's files.

## Runs between 0.1.0 and 0.2.0

### Restarts

| Restart of a whole group, until the first write | Time |
|---|---|
| Empty log | 4.1 to 4.2 s |
| 559 to 608 MB of log, after SIGKILL | 5.3 to 6.7 s |
| 603 to 620 MB of log, after SIGTERM | 4.4 to 4.7 s |

These are three runs each of `cluster up --groups 1 --shards 8 --memory 8GiB`, on a 32-core VM with a load average of 16 to 33. They are of a build after 0.1.0 that still had its row layout.

### The fleet on one machine

`tools/fleet/local_fleet.py --dir D --lag-seconds 5` starts the fleet, runs 10,000 operations/s with constant moves and lagging followers for 60 s, and kills or pauses a primary
every few seconds. In one run of commit a56bfad4 on 23 shared cores, it was ready after 40 s, and took 1.3 to 2.2 cores and 28 to 34 GiB while idle. Its 1.2 million
operations had no violation and no error, and all 167 moves completed. Four kills stopped their groups' writes for 0.17 to 0.63 s, and a pause for 1.2 s.

### The cost of more shards

At 6,400 operations/s for each group:

| Shards on 64 groups | 512 | 4,096 |
|---|---|---|
| CPU of a storage node, in cores | 0.37 | 0.44 |
| p99 of reads; of writes | 2.2; 3.5 ms | 2.7; 4.1 ms |
| Memory of a storage node | 960 MiB | 978 MiB |
| Its file descriptors, before those of further table files | 148 | 469 |
| Restart of the whole cluster | 10 s | 13 s |
| Traffic of the elected coordinator | 356 KB/s | 435 KB/s |
| Heap of a router's event loop | 0.3 MB | 0.6 MB |

The first five rows are medians of three runs of `bench game --players 100000 --rate 12800` on one 8-core virtual machine, with two groups of 8
or of 64 shards. The others are from `bin/simulate fleet --groups 64 --routers 200`.

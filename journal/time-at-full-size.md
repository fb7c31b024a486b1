# Where the time goes at full size

One run of the main job at commit 224c9532: game servers read and buy through any router while a hot shard moves and followers lag.
Nothing was changed for speed afterwards.

## The run

| AMD EPYC VMs, 4 GiB for each core | Processes on each |
|---|---|
| 64 with 4 cores | 3 storage nodes of different groups, `--memory 4GiB --cores 2`: 64 groups, 512 shards |
| 50 with 4 cores | 4 routers, `--memory 1GiB --cores 1` |
| 3 with 2 cores | 1 coordinator |
| 16 with 4 cores | `bench game --players 125000 --sessions 125000 --rate 25100 --connections 13 --warm-up 40s --duration 160s`, each with its own players and 12 or 13 routers |
| 1 with 4 cores | `bench hot-shard --background-rate 200 --move-count 10 --duration 5s --after-switch 2s`, and beside it once `bench game --rate 200 --players 1000 --lag 5s --duration 20s` |

That is the full count of processes, 2 million sessions and 411,000 operations/s, with `fsync` on and without TLS. **The data is not at full size:** 2 million players of 1 KB fit in memory,
and the hot shard grew from 15 to 73 MB, instead of 23 GB. The VMs share hosts, their speeds can differ by a factor of two, and their network is a software tunnel that uses their own cores.
No node failed. All 85.8 million operations passed `verify`, and no client saw an error.

**The limit** counts only what the protocol cannot avoid. On the idle storage machines, the median round trip took 2.0 ms, and the median `fdatasync` of 4 KiB 0.44 ms.
A read needs two round trips (client to router, router to node): 4.0 ms. A write adds one to the follower and its sync: 6.4 ms. A write that meets a freeze also waits for one
message between the primaries, the target's commit and one redirect: 11.8 ms.

## The table

| Phase or request | Limit | Half | 90% | Slowest 1% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| A storage machine's three nodes answer HTTP | Not counted; the fastest took 6.0 s | 8.5 s | 10.6 s | | 17.9 s | Not traced |
| A router machine's four routers do | Not counted; the fastest took 5.7 s | 7.4 s | 8.7 s | | 15.6 s | Not traced |
| A generator has created its players | Not counted | 17 s | 18 s | | 18 s | No tail |
| Read | 4.0 ms | 10.6 ms | 19.5 ms | 47 ms | 1,136 ms | Not traced to single requests |
| Write | 6.4 ms | 18.0 ms | 29.4 ms | 62 ms | 1,136 ms | Slower machines, not more work; see below |
| Hot shard's write, control windows | 6.4 ms | 23.9 ms | 46.9 ms | 121 ms | 311 ms | Not traced; its hosts lost only 2 to 4% of their CPU time |
| **Hot shard's write, move windows** | 11.8 ms | 34.3 ms | 122 ms | 445 ms | **607 ms** | Not the freeze: 6 of 10 moves had their slowest write in the catch-up, 2 in the copy and 2 after the switch |
| Freeze, 10 moves | 3.4 ms | 19 ms | 29 ms | | 35 ms | Not traced |
| Move, 10 moves | Not counted | 4.6 s | 6.1 s | | 6.1 s | The copy took 40 to 69% of each |
| A generator's final reads | Not counted | 8 s | 9 s | | 9 s | No tail |

The percentiles of reads and writes are those of the median generator, and "last" is the worst of all. The moves with the three slowest writes (391 to 607 ms) ran between groups 1 and 2, two of them
while the generator that injects the lag ran. The other seven had 131 to 239 ms.

## What the machines did

These are means over 150 s of the load, from `/proc/stat` and each process's own counters. The load is steady, so there is no separate time up to the 90%.

| Share of the cores' time | Storage | Routers | Generators |
|---|---|---|---|
| Computing: user time of the Java processes | 13% | 10% | 11% |
| Their system calls: sending, receiving and syncing | 8% | 6% | 8% |
| Outside them: the tunnel, the kernel's network and block threads, and the sampler | 37% | 29% | 30% |
| Idle while a disk request was open | 7% | 0% | 0% |
| Withheld by the host | 6% | 7% | 8% |
| Idle, waiting for requests or replies | 29% | 49% | 44% |

| From the threads' `schedstat` and the metrics | Storage | Routers |
|---|---|---|
| An event loop runs | 18% of the time | 14% |
| It is ready, and waits for a core | 20% | 11% |
| The data volume has a request open | 52% | |
| Mean time of a batch until its local sync; until its commit | 2.2 ms; 5.0 ms | |
| Mean time of a read; of a write | | 7.2 ms; 16.9 ms |

The servers used 87 cores, or 212 µs for each operation. Under the lag, 0.00% of the reads went to primaries.

The mean commit time was 4.7 ms on the median storage machine, 5.9 ms at the 90th percentile, and 11.3 and 8.9 ms on the last two. Their hosts withheld 18% and 26% of the CPU time,
against a median of 4%, and both had fewer writes than the median. Across the machines, the commit time correlates with the local sync (0.84), the withheld time (0.62) and the
wait for a core (0.60), and not with the rate of writes (-0.12) or reads (0.02).

## What stands in the way

- The typical read and write take 2.7 and 2.8 times their limit. The machines mostly wait: a storage node's event loop waits for a core longer than it runs, and the work outside the servers
  takes 1.7 times their CPU time. Fewer packets and wake-ups for each operation would help more than cheaper code; [the fleet's entry](fleet.md#thin-connections) has the attempts.
- The slowest write of a move takes 51 times its limit, and twice that of the control windows, although every freeze kept its 50 ms. The next measurement is a trace of the source primary during the catch-up:
  the time in its queue, the throttle's delay and the commit.
- Not tried: more load than the brief's, data beyond memory, large players, and faults at this size.

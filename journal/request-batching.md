# Wake-ups below saturation

## Problem

At 6,400 operations/s on one group, release 0.1.0 (9a8acca) took 229 µs of CPU per operation, against 15 µs at saturation, and was
scheduled 3.6 times for each. With both followers syncing at once and the coordinators' new probes, the next run took 344 µs. Half of a
storage loop's time and 72% of a log thread's was in system calls, mostly waking an idle virtual CPU or resuming on one.

A commit needs about 19 wake-ups on three nodes, whatever it holds: on these disks a log thread sleeps for its task, for the write and
for the flush. A wake-up costs 45 to 100 µs with its cold caches. If a write may wait 1 ms on average, 960 writes/s still need 430
commits/s, which is about 85 µs per operation before any read. Twice the efficiency of 9a8acca is therefore out of reach.

Figures are from 8-core virtual machines whose speed drifts by 20%, unless stated.

## Batching where requests enter

The former `--batch-interval` made every busy loop poll less often, so a request waited at each hop. `RequestBatcher` holds requests
once, in the router, until a tick that all routers share. The router sleeps through its sockets' events while nothing is unanswered.

Each row is one simultaneous pair with 9a8acca: one group, 30 s of warm-up, all threads of all servers.

| Variant | µs per operation; 9a8acca's | Median read and write, ms more |
|---|---|---|
| Ticks of 1.25 ms | 213; 219 | 0.71, 0.58 |
| And all reads to one follower | 201; 226 and 208; 237 | 0.7, 0.4 to 0.5 |
| And the default trap limits | 209; 224 | 0.64, 0.29 |
| Ticks, one follower, and the other one's appends every 5 ms (8711578c) | 190; 217 and 192; 228 | 0.75, 0.5 |
| The last without ticks | 214; 215 | 0, 0 |
| Ticks of 1.6 ms and one follower | 223; 224 | 1.0, 0.66 |
| Ticks of 1.4 ms, followers take alternate batches, new row layer | 236; 228 | 0.81, 0.62 |
| And huge pages for code, no proactive collections, no accessibility checks in Netty | 221; 222 | |
| And instead, lower thresholds for the optimizing compiler | 217; 218 | |

In consecutive runs of one build, ticks of 1.5 ms took 254 and 263 µs, against 307 without. So batching repays the cost of safety, but
little more. Coordinators take 20 µs of each figure instead of 10, and the compilers are still working.

- **Delayed appends were rejected.** They let a stall of one follower delay commits again, for 1 to 11% of the CPU time.
- **Followers alternate** so that both stay warm and routers can still compare their latencies.
- **A router with over a third of writes holds nothing.** On a hot shard, three runs took 243 to 273 µs with ticks and 225 to 266 without,
  compilers excluded.
- **Clients that wait for each reply** would be limited to one request per tick. `BatchingPolicy` compares the rate with that of a short
  period without batching. The first version let each loop choose its own periods, and worked with two loops. With eight, the median
  latency showed no batching. The likely cause is that clients prefer the connection with the fewest pending calls, so a loop that batched
  alone lost its requests. The periods now follow the wall clock.

With those periods and eight loops, one simultaneous pair took 236 µs with ticks and 269 without, at 0.9 and 0.8 ms more. Against 9a8acca,
three pairs on another machine took 276, 281 and 295 µs against 240 to 244.

## On 32 cores

Three alternating runs on three groups and two routers with default options. 92ae396b has the new row layer, and the first `BatchingPolicy`.

| | 9a8acca | 92ae396b |
|---|---|---|
| Saturation with moves: operations/s | 614,000 to 685,000 | 548,000 to 618,000 |
| Per core-second | 35,000 to 38,200 | 29,100 to 31,900 |
| Storage; routers, µs per operation | 16.2 to 17.8; 9.7 to 10.8 | 22.0 to 24.4; 8.9 to 9.6 |
| Moves in those runs | 6 to 9 | 13 to 14 |
| At 410,000/s with moves: read; write p99, ms | 5.1 to 10.5; 13 to 125 | 10.4 to 15.5; 20 to 37 |
| At 19,200/s: per core-second | 5,100 to 5,230 | 4,380 to 4,620 |

Ticks do not help a saturated loop: on 8 cores, one group took 23.4 and 22.5 µs with them, 21.9 and 21.7 without, and 9a8acca 16.1 and 15.1.
The difference from 9a8acca is about 1 µs each in storage loops, apply threads, flushes and compilers, and 0.6 each in the collector, the router
and the coordinators.

## Fewer router loops

Plain `HGETALL` and `HINCRBY`, 85 to 15, from 256 unpipelined connections on two groups. One Valkey with `appendfsync always` took 15 to
22 µs per operation.

| Router | µs per operation, each run |
|---|---|
| 9a8acca, 8 loops | 82, 78 |
| 8 loops, ticks | 83, 85 |
| 8 loops, ticks, `LoopScaler` with a target utilization of 75% | 67, 81; later, with a profiler and the new row layer, 89, 93 |
| 2 loops, the default on this machine | 59, 61 |
| With the periods on the wall clock: 8 loops; 2 loops | 72; 69 |

Assigning connections to few loops when they are accepted would be simpler, but a pool that connects while idle would then be limited to
those loops. So idle connections migrate. Multiplexed ones do not: a busy one is never idle, and could not leave a saturated loop.
Utilization includes waiting for a core and time spent on needlessly small batches, so the target was raised to 90%. That value was not measured.

## Replies and writes of 300 KB

A login's reply crossed in fragments, was decoded on a worker thread and converted to RESP2 in a second task. Messages of up to 512 KiB
now go whole, and `HGETALL` changes only its header. The router's loop and worker took 856 µs and 5.7 wake-ups for a login, and the loop
alone now takes 500 µs and 2.0 (one run each). Valkey took 1,030 µs for the whole command.

## Moves and saturation

A loop now holds nothing for 2 s after a response from a moving shard. Exempting only that shard's writes would not suffice, because a
batching loop does not read its sockets between ticks. The effect on latency was not measured: `bench hot-shard` has too many writes to batch.

In four pairs on a saturated group, `--batch-interval 0s` took 19.3, 17.4, 19.0 and 17.9 µs per operation, against 19.7, 19.1, 19.8 and 19.2.
So a loop also holds nothing while over eight requests arrive in each iteration. **That rule showed no gain:** 19.7, 19.2 and 19.9 µs, against
17.4, 17.6 and 19.9 without it. Equal builds differ by as much, and whether the rule took effect in those runs was not checked.

At 6,400 operations/s, ticks took 291 and 275 µs against 299 without, for about 1 ms more. In a profile of that load, storage nodes' ticks took
2.3% of all CPU time, including 0.9% in `LostCpuMeter`, and the coordinators' queries of each other about 3%. Neither was changed.

## Holding only writes

Half of a read's latency is the tick. Commit 2ee52bfa3 sends reads at once, and holds only writes, so that they still share a commit. It is in the history, and not in use.

One warm cluster at 6,400 operations/s changed between the variants every 2 s, three times each, on a 32-core machine with a noisy host. Figures are medians of the routers and storage nodes, without their compilers.
A further connection measured the latency.

| Variant | One router, Java client: µs per operation | Read; write p50, ms | Three routers, `plain`: µs | Read; write p50, ms |
|---|---|---|---|---|
| Ticks of 1.4 ms | 157 | 1.69; 2.63 | 401 | 1.58; 2.83 |
| None | 228 | 0.81; 1.71 | 448 | 1.02; 2.08 |
| Only writes, 1.4 ms | 207 | 0.86; 2.80 | 443 | 1.04; 3.03 |
| Only writes, 2 ms | 212 | 0.83; 3.02 | 439 | 1.07; 3.52 |

The wrong guess was that shared commits are most of the tick's gain. The reads' wake-ups are: holding only writes costs 10 to 32% more CPU time, and saves little against `--batch-interval 0s`. On three
overloaded cores all variants cost the same, because a thread that waits for a core batches by itself. So the tick stays. At this rate, a read that does not wait has its own three wake-ups, and only fewer hops remove those.

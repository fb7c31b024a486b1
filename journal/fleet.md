# Scaling to the fleet

The release's figures and the hardware are in [runs-of-0.1.0.md](runs-of-0.1.0.md). This file has the attempts and the misses.
Machine time allowed one or two runs of most variants, not three.

## Idle cost on one machine

| 395 processes | Ready after | Idle cores (storage nodes alone) | Memory |
|---|---|---|---|
| Before | 48.7 s | 2.84 (2.57) | 35.7 GiB |
| 300 ms idle ticks, and no optimizing compiler | 27.0 s | 1.31 (1.10) | 30.2 GiB |

The two changes were not measured apart at this size. On three nodes, the compiler option alone saved a third
([transport.md](transport.md)). A follower returns to 100 ms ticks when a heartbeat is 400 ms overdue, before the 900 ms
that count as silence, so failover is no slower. The price: a primary may stall for 600 ms instead of 800 ms before it
looks silent, and the coordinator's timeout for a node rose from 500 to 800 ms. Stopping heartbeats altogether was
rejected, because a paused primary would then be found only by the first write.

The write gaps after `kill -9` were 335 to 540 ms in that run, but they say little: a group got about 20 writes/s, so gaps
of that size occur without a fault.

That run's logs had about 150 healthy loopback connections that "timed out". The likely cause: all connections became
idle together, their keep-alive probes went out in one burst, and `TCP_USER_TIMEOUT` ends a connection after one lost
probe. The delay is now random between 30 and 600 s. The run was not repeated to confirm it.

## A hot group collapsed under retries

The first run at peak traffic lost the group of the busiest player within 10 s, and it stayed lost for the whole run: 2.9
million errors and 13 failovers. Its followers had answered half a million reads each and sent over 50 million refusals.
The 62.8 million operations had no violation (a partial history: one generator never started its load).

Admission had been designed and tested with one router. Its floor of 128 reads is 25,600 with 200 routers, and a refusal
freed its slot at once. Replication messages waited behind those requests, so followers fell behind and refused reads,
which were retried. A refusal costs nearly as much as a cached read, so the state sustained itself.

Now a router lowers its limit, down to one request, while the node reports an event loop over 90% busy and even the
fastest answer takes 40 ms. Refusals count as samples, and the limit recovers by half in each window.

| Same load | Errors | Failovers without a fault | Second hops without lag |
|---|---|---|---|
| Before | 2,854,552 | 13 | 35% |
| With the limit | 0 | 0 | 0.4% |

The second build also had other changes from main, and the busiest player was in another group. That version of the
rule was then merged into `QueueLimit`. The merged version ran at 512,000 operations/s with 805 errors and no failover.
Giving replication priority inside the storage node was not tried; it would not stop the work of refusing.

## Applying a backlog was quadratic

During the large move, a member's event loop stayed at 100% while its backlog grew past a million entries. All four
stack samples were in `TailIndex.removeApplied`, which walked every unapplied version of a key for each batch of 256
writes. With a hot key, a long backlog is applied more slowly than writes arrive. A target member showed the same
symptom. Versions now link forward, and the cost no longer depends on the backlog. The defect may also have contributed
to the collapse above. The move was not repeated with the fix.

The first attempt loaded 18 GB onto disks with 24 GiB free. With 2 GB of log and the compaction backlog, two members
filled their disks and stopped.

## Thin connections

Wrong guess: that fewer connections would restore batching. A router gets 2,050 operations/s, one every 0.5 ms, so
there is little to batch however the connections are arranged. Eight groups with 24 routers cost the same 180 µs for
each operation as 63 groups with 200. The cost comes from lightly loaded event loops, with about 14 context switches on
the server machines for each operation, and not from the number of connections.

| Attempt | Server processes | Their machines | Verdict |
|---|---|---|---|
| Shard affinity, 16 partitions | unchanged | -11% | Kept as a switch. Read p99 at least doubled; the generators' own send delay rose from 2 to 46 and 81 ms |
| Shard affinity, 200 partitions | +9% | -5% | Moves the thin connections to the clients |
| At least 300 µs between loop iterations, 8 groups | 184, 207 µs against 177 to 183 | no clear change | Removed |
| At least 1 ms | 168, 177 µs | no clear change | Removed: within the spread between machines |

The last two are in the commit "Try a minimum interval between event loop iterations". The cost fell to 143 µs at 512,000
operations/s, so fewer and busier processes are the remedy that the data supports. That was not measured directly.

## What a slow freeze consists of

Traced on an eighth of the fleet, with the same machines and the same load per group. The median of 18 ms is two commits
of 6 ms, each with a local sync of 1.5 ms, and two messages. Wrong guesses: no connection is opened in a freeze, and stalls
of a virtual CPU or of a sync were rare. Most slow freezes contained iterations of a primary's event loop that took 12 to
65 ms with 2 to 19 ms of CPU. A machine's storage loops ran for 0.6 s and waited 0.8 s for a core in each second, although it was
half idle. The test network's threads used twice their CPU, some at a higher priority.

| Attempt | Result | Verdict |
|---|---|---|
| A 0.1 ms scheduler slice for the loop and the log thread | 180 stalls over 12 ms against 124 | No |
| Background threads at nice 10 | 107 against 124 | No clear gain |
| The loop and the log thread at nice -10 | 69 against 124 | Confirms the cause. Not built: it needs a privilege and could starve a new process's compiler |
| Flush replication connections before replies | Commit p50 5.0 against 5.2 ms | No |
| Wait until both groups' peak commit latencies fit 60% of the budget | 6 of 693 freezes over 50 ms against 9 of 700 | Too lenient |
| The same with 30%, for at most 4 s | 0 of 326 (maximum 36 ms) against 5 of 328 (137 ms) | Chosen |

The scheduler settings alternated every 3 s in one run, and the policies alternated by move. The peak predicts because stalls
come in bursts: three quarters of those over 25 ms followed another within 200 ms, a state that covers 7% of the time.
Before, the policy knew nothing about the target of an idle shard.

The change stream's fixed window of 384 writes drains 8,000 writes/s at a round trip of 48 ms. One move throttled the hot
shard for 48 s, and 9,762 writes timed out. With a window of twice a round trip's writes, the next two runs had no error and a
write p99 of 142 and 144 ms, against 1.0 and 8.0 s. They also had other changes from main.

The full fleet still missed, in 1 and 3 of the hot shard's 6 freezes. The rehearsal had hidden the reason: among 64 groups,
most moves are a node's first. A primary whose rows are all cached has never fetched rows for a write, and its first
imported shard makes it link that code and start eight threads. A class loading log showed 8 ms of that inside a freeze;
the fleet showed iterations with 8 to 14 ms of CPU. The target now fetches some rows when the import begins, and the refusal
codec is compiled at startup. In the third run the slowest freeze had no such iteration, and took 50.7 ms. Six freezes
cannot establish the gain.

That left 5 of 142 freezes over 50 ms in three runs (50.7 to 59.4 ms), all of the hot shard. Those runs had 8,500 client errors
(the only remaining follower of a group lagged by 5 s), none, and 2,183 (in the warm-up).

## Freezes with one commit

The source now takes writes while `Handoff` commits ([freeze.md](freeze.md)). These are all four runs of the whole scenario since,
each with new processes on the same VMs. None had a client error or a violation, and each had only the lost primary's failover.

| Run | Freezes | p50 | Maximum | Hot shard: count, maximum | Aborted | Read, write p99 |
|---|---|---|---|---|---|---|
| 1 | 207 | 10.3 ms | **65.1 ms** | 24, 33.1 ms | 5 | 88, 99 ms |
| 2 | 262 | 8.8 ms | 29.9 ms | 23, 27.0 ms | 5 | 64, 137 ms |
| 3, with the bound on the target's peak | 247 | 8.5 ms | 46.6 ms | 14, 46.6 ms | 3 | 41, 69 ms |
| 4, the same | 208 | 9.5 ms | 41.7 ms | 16, 41.7 ms | 3 | 77, 166 ms |

In run 2, the hot shard's last five freezes came after the peak load had ended. In run 4, one mover's history of 71,000 operations was
copied before its final reads, and checked as a partial one.

The 65 ms freeze was of an almost idle shard, whose target primary ran on a VM with 55% steal time. `Activate` was durable there after
3 ms, and the followers' acknowledgements took 49 and 52 ms. The policy had seen a peak of 34 ms, but its postponement ended after 4 s,
and its other conditions looked only at the source's commits. Now no freeze starts while the target's peak exceeds 40% of the budget. In run 4,
three moves to that VM aborted. One event in 469 is too rare for two runs to establish the gain.

Of the 16 aborts, 13 had a primary on one of two VMs with 35 to 51% steal time; the median VM had 2 to 4%. The other three were
the hot shard's, with drains of 36 to 78 ms that were not traced. In the slowest freezes of runs 3 and 4, `Activate` took 18 to 34 ms to commit.

## A slow group stayed slow

A new fleet of 1,020 processes timed out up to 22% of its operations until its routers were restarted. Two small clusters had not
reproduced that. It needs routers with more CPU than the storage nodes, a cold start under an open loop, and enough load: at half the rate below,
the old build recovered within 15 s. The reproduction has
9 groups on three 4-core VMs, 448 router event loops on four 8-core VMs, and 10,000 operations/s for 66 s. After 45 s, all storage
nodes are paused for 1 s. Each storage node counted the messages that it received.

The cause was the probes. One write that had waited for 100 ms made a router ask all three members for their roles at every
review, 50 times a second, whether or not they had answered. A machine that normally gets 3,300 requests a second got up to 148,000 probes.
Those kept the writes slow, and the other groups of the machine too. In addition, each read of over 100 ms went to all three members.

| Three runs each, in rotation | Errors | Backlog cleared after | Peak probes/s on a machine | Its reads/s in the 5 s of the pause |
|---|---|---|---|---|
| Before | 259,841; 230,853; 150,102 | never | 133,000; 126,000; 148,000 | |
| `ProbeLimit`, and no repeat of an unanswered probe for 500 ms | 717; 351; 104 | 14; 18; 14 s | 4,400; 6,800; 3,700 | 3,628; 3,669; 3,830 |
| With `SilenceTimeout` too | 52; 327; 79 | 12; 18; 16 s | 4,300; 2,900; 3,400 | 2,842; 3,041; 3,336 |

Without the pause, a machine got 2,500 to 2,900 reads/s. The first change is the fix. The second removes about half of the extra reads, and
its errors were lower in each round, but within the spread.

| Option | Verdict |
|---|---|
| Probes in proportion to the waiting calls (commit 9bc8762) | Stays reverted; not run here. Clients retry for 10 s, so the backlog itself would restore the rate. |
| Probes in proportion to the new calls | Chosen. A busy router still probes at every review, and the coordinator pushes a new primary to the others. |
| A member answers a probe only when its term changes | Not built. It needs no polling, but a list of waiting routers on each node. |
| Deadlines in requests, so that nodes drop expired work | Not built: requests were under a fifth of the messages. |

The price: a router with little traffic that cannot reach the coordinator finds a new primary up to 1 s later. For 3 s after all members of a
group were slow, a paused follower delays reads by 600 ms instead of 100 ms.

| 1,020 processes, one run each | Before | After |
|---|---|---|
| Errors in the first 60 s | 189,534; up to 8% of the operations, and still 3% at the end | 0 |
| Healthy primaries replaced | 1 | 0 |
| TCP segments/s sent by the storage machines, from 12 to 52 s | 2.6 million | 0.87 million |
| Errors from the restart of all routers; backlog cleared after | 456,785; 21 s | 57,930; 18 s |

The second build also had other changes from main, and 64 storage machines instead of 63. The history of the first was not verified.

## 395 processes on release 0.3.0

`tools/fleet/local_fleet.py --lag-seconds 5` ran once, at nice 10 on 32 cores whose load average was 130 to 430 with other work. It was ready after 49 s, and took at most
13,800 threads and 10 GB of disk, and 35 GiB of memory after the load. At 10,000 operations/s, its 1,450,818 operations had no error and no violation. All 65 moves completed, with freezes
of up to 31 ms. The p99 was 64 ms for reads and 71 ms for writes. Three kills stopped their groups' writes for 0.44 to 0.63 s, and a pause for 1.4 s. No other primary changed.

## Misses that remain

- **The freeze bound is statistical.** A stall that begins after `Handoff` is appended cannot be aborted, and the slowest freeze was 46.6 ms.
  Not tried: committing `Activate` on whichever follower answers first.
- **The hot shard's slowest write** was 182 and 441 ms. In the 5 s before its first move it was 86 and 60 ms, and 454 ms in run 2.
- **A busy primary's refusals are retried every 32 ms** while both followers are silent. That was up to 3,400 refusals/s on a machine during a cold
  start, and ended with it.
- **Every swap of followers is published to every router.** With 450 routers the coordinators sent 41,000 segments/s, near the publisher's cap.
- **`verify` is slow**: 377 s on 8 cores for 111 million operations.

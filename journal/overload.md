# Admission control

Times are milliseconds. Each run had one group, its router and the clients on one 8-core virtual machine. Figures are single runs unless
several are given. "Probe" runs used a small program on the released client API, with 2,000 reads, 500 writes and 30 logins a second on
1,500 cached players of 300 KB; it checked counters and field counts, but no history. The `bench` runs checked theirs and had no violation.
The row layer and request batching changed at the same time, so only rows that name one change show that change's own gain.

## The problem

On 9a8acca, logins rose from 60% to 350% of the capacity for 10 s. Purchases then waited as long as logins, up to 7.6 s, and from 8 s
after the burst nothing succeeded. The router stopped reading, so the queue was in socket buffers: first in, first out, of unknown age,
and executed after its callers had left. Scans, jobs and large writes were the same fault in other queues.

The rule now is to keep every first-in, first-out buffer short with a window, and to let the excess wait in a `FairQueue` with a deadline.
The classes that wait for an event (a read index, a freeze, a lock, a commit, a backoff) stay, so there are more waiting classes than
before, not fewer. What they share is one queue discipline and `AdmissionLimits`.

## Decisions

| Question | Chosen | Rejected without a trial |
|---|---|---|
| What is a client? | Host address and name, hashed, so that all routers agree | A connection: 256 of them would get 256 shares |
| Which read is large? | An average by command and key shape | By command: `HGETALL` reads both the profile and the inventory |
| How do routers share a node? | The node queues, by deadline within a flow. A refusal lowers the router's limit by one | Credits: they need state for each router and a message. The former rule, 40 ms on a busy loop, took distance for overload |
| The backlog of a burst | It waits in the client, and new reads go first once it keeps growing | Failing after 1 s breaks batches that used to finish. Always newest first starves a closed loop |

## Results

| Load | 9a8acca | Now |
|---|---|---|
| `bench login-burst` | The collapse above (probe) | Lowest goodput 104%, no failed purchase. From 2 s after it, p99 is 1.37 times that before for logins, 1.02 for purchases |
| Login p50 beside 64; 256 scanning connections | 27; 100 times (probe) | 1.34; 1.22 times (`bench scan-flood`), and no scan fails |
| `bench batch-job`, 768 MiB nodes: read; write p99 over that alone | 29; 7.4 | 4.1 and 4.6; 3.2 twice. With a profiler attached, 15; 8.6 |
| The same, 2 GiB nodes | 19; 6.6 | 2.8 and 3.3; 1.9 and 2.8 |
| Probe beside five kinds of job on cached players, the job at idle priority | Not comparable | At most 2.9 times the lower of two idle p99s |
| Small write p99 beside `SET` of 300 KB; of 4 MB; `HSET` of 1,900 fields | 43; 66; 20 | 12 and 12.5; 15; 14, against 3.2 to 4.2 alone |
| 8,000 in flight, 30% writes: slowest write (over 8,000 / write rate) | 828 (5.2) | 248, 275, 264 (1.37, 1.55, 1.45) |
| The same, only writes | 475 (3.6) | 299, 293, 259 (1.77, 1.81, 1.57) |
| 8,000 in flight at round trips of 0; 12; 150, operations/s | Not run | 147,000; 148,000; 52,000, which is 8,000 per round trip |

Part of the gain beside a job is a slower control: with 2 GiB, read p99 alone rose from 2.5 to 4.8, and beside the job it fell from 47 to 14.
The job alone ran at 645 players a second instead of 898.

The goal of 1.2 at saturation is missed against the mean rate. The order is nearly exact: in a probe run, at most 1.11 times 8,000 writes
completed during any one write. The rest is the primary's rate, which varied between 37,000 and 53,000 in the seconds of one run. That rate
is also below the 60,600 of 9a8acca on the same machine; which change lowered it was not found.

## Single changes

| Change | Without | With |
|---|---|---|
| `LargeWriteWindow`: small write p99 beside the three large writes | 79; 47; 71 | 12; 15; 14 |
| Its cost: large writes per second | 319; 29; 257 | 285; 25; 211. It is therefore open while there are no small writes |
| 32 commands of a connection in one router iteration: read p50 beside a reading job (job's rate) | 2.0 (287,000) | 1.3 (247,000) |
| Pausing a dominant flow's writes: write p99 beside a writing job (job's rate). The job's priority changed too | 17.8 (79,000) | 10.6, 10.0 (34,000) |
| A backlog uses only an idle window: login p50 after a burst over that before. The row layer changed too | 2.4 | 1.2 |
| Shorter pages: failed scans of 256 connections in 5.5 s | 1,996 | 0 |

## What failed

- At 3,000 logins/s, the backlog filled the client's 65,536 unfinished calls, and 133 purchases failed. It now has its own limit.
- At that rate, goodput in the five parts of a probe's burst was 83, 95, 94, 79 and 70%. In an earlier such run, collector threads were
  busy during the dip. The guess is that waiting calls are promoted, and then keep their decoded replies alive. This is not fixed.
- Two worker reads for each bulk flow (commit 2be1195e, reverted). The job's read and write ratios were 4.2 and 3.4, 4.2 and 5.0 with
  768 MiB, and 5.6 and 3.6, 3.4 and 2.5 with 2 GiB: no better than without.
- Read threads at nice 10 gave 5.2 and 4.2, and at idle priority 7.7 and 6.5, probably because players' cache misses use them too. The machine
  is about 80% busy in that scenario, and the generator's own send delay has a p99 of 2 ms. Separate machines were not measured.
- A full time slice while a queue has one flow: 48,900 and 52,100 writes/s against 49,400 and 48,500. Not kept.

## Bulk reads on their own threads

64 commands could run on 8 threads, so a small cache miss waited in the pool's own queue behind up to 56 logins, where no fair queue could reorder them. `bench batch-job --driver plain` on
uncached players of 100 KB, with the whole cluster and the generator on four cores, one run each:

| | Small reads beside the job: p50; p99, ms |
|---|---|
| Bulk reads share the threads (another data set) | 48; 156 |
| They have their own | 49; 175 |
| And those run at nice 10 | 27; 109 |

The lane alone gained nothing, because the cores were the queue: a follower's event loop was 98% busy with 26% of a core. The lower priority failed earlier because small misses shared those threads.

## Contended participants

Each release of a key lock executed all 32 waiters, and the oldest trade won, which was the one nearest to its deadline. A vote that missed that deadline kept the lock for 250 ms.
A release now executes one prepare command, and refuses those with less than 50 ms left. With 256 trades in flight on one participant key and four cores, the rate rose from 58 to 147 a second; with 16,
from 107 to 160. Pipelined commits are in the second build too. An open loop of 400 a second still fell to 44, because the router resent every refused trade; only a queue in the router can end that.

## Where a collapse is

At three times the capacity with resends after 100 to 500 ms, the primary refused 16 requests in all, and its queues stayed short. With the Java client the backlog was in the client, and without it in the router's input,
while the storage nodes were half idle. Shorter queues on the node were therefore not built.

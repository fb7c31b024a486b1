# Operations per core

Workload: 85% reads and 15% purchases, 1 KB profiles, Zipf 0.99, three replicas, `fsync` on, a move always running.

## Roofline

The first estimate was 10 µs per operation with the Java client and 20 µs unpipelined. It assumed that a cached row is
cheap. On these virtual machines it is not: a dependent load took 165 to 190 ns in a 4 MB or 44 MB array, and 260 to 610 ns
in 484 MB, because other tenants keep the shared cache cold. The 1 MB private cache is the only one, and about 100
operations' worth of allocation flushes it.

| Part | Floor on this hardware | Per operation |
|---|---|---|
| Read on a follower: two rows, about 8 misses, 1 KB copied three times | 3 µs | 2.6 µs |
| Purchase on the primary: five rows, log entry | 8 µs | 1.2 µs |
| The same on two followers | 2 × 3 µs | 0.9 µs |
| Three rows into three memtables, at 2.7 µs each | 24 µs | 3.6 µs |
| Router, batched: parse, copy, two sockets | 2.5 µs | 2.5 µs |
| Sum with the Java client | | 11 µs, or 90,000 per core-second |
| Unpipelined: one `recv` and one `send` that wakes the client | 15-22 µs | 26-33 µs, or 30,000-38,000 |

The memtable and socket rows are measured; the others are estimates from miss counts. One Valkey process, which does
little besides those two system calls, needs 18 µs per operation here. Twice the Valkey cluster's rate is 21 µs, so that
target is below this floor for any design with a router.

## Profile

At saturation, per operation: storage event loops 7.3 µs, apply threads 2 to 3.6 µs (half of it cache misses in RocksDB's
skip list), log threads 0.9 to 1.4 µs, routers 3.8 to 4.5 µs. The event loop's profile is flat; its top entries are array
copies, the tail index's hash lookup and the row cache's first access, all cache misses. An unpipelined router spends 48% in
`send`, a third of that waking the client.

Below saturation the cost of waking up dominates: 200,000 operations/s cost 51 µs each on a cluster that did 480,000 at
20 µs.

## Changes

Together they raised the quiet machine from 454,000 to 797,000 operations/s, and from 30,200 to 50,700 per core-second.
Their separate gains were measured only as shares of a profile, on a busy machine.

| Change | Before | After |
|---|---|---|
| Tail index: hash table instead of skip list | Lookups 12.8% of a primary's loop, and key comparisons 14% | 6%, and 3% |
| Row cache: one ring buffer instead of three objects per row | Slot search 7.9% | 3.6-4.4% |
| One load and one save of a hash for consecutive steps | 53% of a primary's allocation was copies of the profile | One copy of the row and one patched copy; not profiled again |
| Warming the row cache with a small copied shard | Worker reads took 0.9 cores with three moves a second | 0.07-0.36 cores |
| Short bulk strings parsed in one step | The parser was 24% of the router | Not profiled again |
| Direct codecs for requests, replies and entries | Method handles and boxing, about 6% | Not profiled again |

## Request records and compaction

Thirty minutes at saturation fell from 150,000 to 70,000-97,000 operations/s on an 8-core machine. The likely cause showed
later on the hot shard: request records sorted last and the applied sequence first, so every flushed file spanned the whole
store, and each compaction rewrote an hour of records. Records now sort first and the sequence last, so a new file's range
begins after the old records, and first-level files are 8 MiB. Listing a hot shard's files shows that the old ones stay.
The 30-minute run was not repeated. A column family for the records would do the same, but needs atomic flushes and
doubles the memtables.

## Trade-offs

One quiet run each, 3 groups:

| Variant | Operations/s | Per core-second | Hot shard's slowest write |
|---|---|---|---|
| ZGC (chosen: its pauses do not grow with the heap) | 797,000 | 50,700 | 43 ms |
| G1, huge pages | 779,000 | 50,000 | 35 ms |
| Parallel collector, huge pages, pooled buffers | 817,000 | 52,400 | 55 ms |
| ZGC, untaken branches compiled (chosen for the slowest write), pooled buffers | 731,000 | 46,800 | 26 ms |
| G1, the same | 707,000 | 46,000 | 26 ms |

Each is reachable through `SHARDGATE_JVM_OPTIONS`. The record layout is in `record-layout.md`, and io_uring in
`transport.md`. Several event loops per storage node were not built: a machine can run several nodes. A lease for fresh
reads was not built either.

## Later runs

On 4 groups, compiling untaken branches gave 653,000 operations/s and 37,600 per core-second, against 800,000 and 42,300
without. The first run waited six times as long for the host's CPUs, so the cost is between the 8% above and 11%. It stays
on, because the slowest write is the first figure. `SHARDGATE_JVM_OPTIONS='-XX:PerMethodTrapLimit=100
-XX:PerBytecodeTrapLimit=4'` turns it off. At 410,000 operations/s the two had read p99 of 15.8 and 13.4 ms; without moves,
11.1 ms. Freezes in those short runs reached 53 ms, and 75 ms at saturation.

Data ten times the memory cost 1.3 ms of CPU per operation and was not profiled. The run began directly after the load, so
a compaction backlog is a suspect, as is the scan that each profile above 4 KiB needs.

In the last three alternating runs the slowest write at saturation was 110, 205 and 804 ms, against 72 to 147 ms in earlier
ones. Two changes lie between them: the admission queue, and the halved limit on flush and compaction writes. Which one is
responsible was not established.

## Cache misses

Alternating runs could not resolve 5% on a host whose speed drifts by 20%. Two clusters that run at the same time on the same
CPUs can, because the drift hits both: the unchanged build measured 17.4, 17.8 and 17.7 µs. Each row below is one such pair,
with one group, one router loop, 70,000 players, 3,000 operations in flight and no moves. The figure is the CPU time of all
router and storage threads except the compilers, per operation. Only the two figures of a row are comparable.

| Change, each on top of the previous | Before | After | Where |
|---|---|---|---|
| `StagedRows`: a hash table in front of the memtable | 17.5 µs | 15.3 µs | Apply threads 3.9 to 1.8 |
| Commits are applied on the event loop, into that table | 14.6 | 14.2 | Apply threads 1.8 to 1.0, event loops 8.3 to 8.7 |
| `CachePrefetcher`: overlap the misses of 24 commands | 16.6 | 15.4 | Event loops 10.0 to 9.0 |
| Index a write only if a read precedes its application; prefetch staged slots | 14.5 | 13.8 | Followers 5.3 to 4.7 |
| Netty's pooled allocator | 13.8 | 13.2 | Every loop |

- **Why staging.** Half of the apply thread was the skip list's search. A memtable keeps every version of a hot row, so it
  grew to hundreds of thousands of nodes, and each insertion missed the cache at about a dozen of them. Staging removes the
  repeated versions and sorts the rest, and the store's contract did not change: a crash loses a suffix of batches either way.
  A write-back tail index would have had to replace the pins and the scans too. Larger apply batches would have stalled the
  event loop when they finished.
- **Prefetching in Java.** There is no prefetch instruction, but a loop of independent loads into a checksum has the same
  effect. A row takes four such loops: slot, candidate, header and remaining lines.
- **The first staged scan emptied the table under the write lock**, which a RocksDB write stall holds for seconds. Scans now
  merge the staged rows, and field rows are chained by their hash's prefix. Any other scan examines the whole table. That made
  the cache warmer, which scanned in steps of 128 KiB, quadratic: 35% of its time. It now scans 4 MiB at once and hands the
  rows to the event loop in slices.

On the 32-core workload with moves, the first five rows together gave 54,100 to 57,600 operations per core-second against
45,100 to 51,400, in three alternating runs. That is 14% at the median, less than the 25% above, because routers with nine
storage connections for each loop cost 5.2 µs instead of 3.3, and moves did not get cheaper. The slowest write at saturation
was 139 to 403 ms against 745 to 1,351 ms; the changes to compaction in `shard-stores.md` were in the same comparison.

What did not help, or not enough:

| Variant | Against ZGC, in the same kind of pair |
|---|---|
| Serial collector with 12 MB of young generation, to allocate in the cache | 20.4 against 17.4 µs: the loops gained nothing, and collections cost 3.5 |
| Parallel collector, huge pages | 15.5 against 17.8 µs. Rejected for its pauses |
| G1 with huge pages | 16.6 against G1's own 18.0 µs without. ZGC gets huge pages only if the host enables them for shared memory, and these do not |
| Huge pages for RocksDB's `malloc` | 19.4 against 19.5 µs |
| Longer allocation prefetch, and no accessibility checks in Netty | 13.6 against 13.9 µs; left out |
| Untaken branches not compiled | 16.6 against 17.7 µs; they stay compiled for the slowest write |

## Polling less often

At 410,000 operations/s the routers' loops were 95% busy, at 9.3 µs per operation: a loop spends all its spare time on small
batches. `--batch-interval` makes a loop that receives 30,000 messages/s sleep until that long after its last poll. Two runs
each, with moves:

| Interval | Per core-second at saturation | At 410,000/s | Read p50 | Write p50 | Freeze p50 |
|---|---|---|---|---|---|
| 0 | 53,600, 52,300 | 27,900, 27,800 | 1.0, 1.1 ms | 3.4, 3.6 ms | 5.1, 5.8 ms |
| 400 µs | 53,300, 57,200 | 34,200, 35,600 | 2.5, 1.8 | 8.0, 4.9 | 9.0, 6.6 |
| 800 µs | 58,000, 57,900 | 40,200, 41,500 | 3.0, 3.0 | 6.8, 7.7 | 7.7, 8.3 |
| 0, second series | 48,800, 52,300 | 28,600, 27,700 | 1.2, 1.0 | 3.8, 3.7 | 5.6, 5.0 |
| 500 µs, routers only | 51,100, 52,300 | 31,000, 30,300 | 1.9, 2.0 | 4.4, 4.5 | 5.2, 5.5 |
| 800 µs, routers only | 55,200, 55,100 | 35,000, 34,900 | 2.4, 2.4 | 5.1, 4.8 | 6.7, 4.6 |

It is off by default. Most of what it saves is CPU time that a loop would give up by itself as load rises, so capacity grows
by only 4 to 9%, and it lengthens the freeze, which is the first figure. The hope that routers alone would bring the gain
without touching commits was wrong.

## Batch size of writes

A saturated primary dispatched 256 writes in an iteration of 5 ms. Its commits then took longer than the 7.5 ms that a freeze
waits for, so the shard that most needed to move waited 3 to 24 s. With 64, in one simultaneous pair at 60% writes, a move took
4.5 s instead of 9.1 s, at 38.8 against 38.5 µs per operation.

## The slowest write at saturation

With 64 writes in a batch, moves completed again at saturation, and the slowest write rose to 1.2 to 1.4 s. In the earlier
runs, too, it was long whenever moves were short. So RocksDB's rate limit and the admission queue, the two suspects above, were
wrong guesses. The busiest shard saturates whichever primary it arrives at, the routers lower their limit for that primary, and
they hold the excess with a backoff of up to 32 ms. New writes took every slot that a reply freed, so some held ones waited for
half of their timeout, got `TRYAGAIN` and started again. With `ExcessWrites`, a reply admits the oldest.

| Three alternating runs, 8,000 in flight | Slowest write | Operations/s |
|---|---|---|
| Before | 715, 1,422, 803 ms | 813,000, 736,000, 868,000 |
| Oldest first | 500, 406, 232 ms | 797,000, 750,000, 783,000 |

The floor is 160 ms when all 8,000 wait for one primary. The limits of the routers' loops can still differ, and a write that
waited for the source waits again for the target.

## Retry collapse in the Java client

A cold cluster that was offered 100,000 operations/s on a few cores never recovered: 23,000/s for 26 s, 4.5 million retries and
60,000 failed calls, while the servers were mostly idle. The backlog exceeded the router's limit, so the client's I/O thread spent
nine tenths of its replies on refusals, and the remaining tenth was less than the offered rate. With `RetryBudget` the same
start reached the full rate, with 164,000 retries and no failed call. A budget of 5,000 retries/s alone also reached it, but let
2,000 to 30,000 calls of the backlog time out.

## Unpipelined clients

With 2,048 connections on six server cores of a busy machine, the router took 39 µs per operation. The kernel had 54% of that,
21 µs: `send` over loopback runs the receiver's TCP stack and wakes the client. The rest is flat, and mostly the first access to
each connection's objects. With the 10 µs of storage at full batches, the limit on this hardware is 32,000 per core-second even
if the router's own code were free, against the goal of 35,000. A batch interval of 800 µs gave 54 against 58 µs in total.

## Not tried

- Sending a reply from the row cache without building it in an array first; copies are about 10% of a follower's loop.
- A storage node with several event loops. A primary takes 20 µs for each purchase, so one group ends at about 50,000 writes/s.
- Serving clients from the storage process, which would remove one socket hop and the router's 3 to 5 µs.

## Stalls at the peak rate

At 410,000 operations/s with moves, write p99 ranged from 12 to 321 ms between runs, and the slowest write reached 847 ms before
`ExcessWrites`. Six runs with diagnostics had p99 of 14 to 27 ms, and no allocation stall, safepoint above 8 ms or sync above 25 ms,
so they missed the bad case. Without moves the same six had read p99 of 3.8 to 5.1 ms and write p99 of 9.6 to 11.3 ms. The final
runs of that time were worse, on a busier host.

Metrics sampled every 200 ms, and the scheduler's statistics of each thread, later showed two causes. Both are one saturated thread.

| Symptom | Cause | Remedy |
|---|---|---|
| Reads and writes both wait 70 to 390 ms, and no router's histogram shows it | The generator's three connections to a router fell two and one on its two event loops. The busier loop ran at 95 to 99% and let its socket queue | `--threads 4`. Seven runs then had a read p99 of 2.6 to 7.5 ms, against 18 to 159 ms in the seven before. A router with many clients is balanced by itself |
| Only writes wait, 25 to 100 ms, and commits stay fast | The moves leave one primary with 30,000 of the 61,000 writes/s. Its loop is then 75 to 90% busy, and a slower 200 ms builds a queue | None in the product: more groups, or the balancer. Write p99 was 7.5 to 80 ms in those seven runs |

Wrong guesses: the generator's heap (a pretouched one changed nothing in 24 phases), and ZGC's proactive major collections. Three
of six slow episodes in one run coincided with one, but `-XX:-ZProactive` gave write p99 of 7.5, 9.4, 30 and 80 ms against 11, 16 and
21. Four groups with six router loops were much worse, 19 to 520 ms; that was not traced.

## Small changes that gained little

Simultaneous pairs, as under "Cache misses". A primary allocates 6.5 KB for each purchase, a follower 2.7 KB for each read, and a
router 1.1 KB.

| Change | Before | After | Verdict |
|---|---|---|---|
| Metrics without atomic instructions | 13.28 µs | 12.97 µs | Kept. The profile had promised 10% of the router: the locked addition only waited for earlier stores |
| A plain cursor instead of `ByteBuffer`, and slots without a copy of the hash tag (49cad79) | 13.33 | 13.17 | Reverted |
| Untaken branches not compiled | 13.51 | 11.95 | Not kept, for the slowest write |

The last costs more than the branches: a trap limit of 0 also disables the intrinsics that need a trap, so a capturing lambda is
allocated through a native call. The JVM has no limit for one kind of trap. Method profiles from a training run with moves, in an
ahead-of-time cache, could give both; that was not tried, because the build would have to run a cluster.

## Saturation on different hosts

Six runs of 0d787b8 gave 577,000 to 707,000 operations/s and 43,900 to 50,500 per core-second. The baseline, cb3e4bd, alternating with three of
them, gave 26,800 to 32,500, against 31,900 to 35,000 on an earlier host, where 0448a84's predecessor had 49,700 to 55,100. So the
host explains the lower figures: in two simultaneous pairs, 0448a84 took 11.42 and 11.34 µs for each operation, and 0d787b8 11.64 and 11.36.

# A move on a busy host: an eighth of the cores

## Problem

With ten processes and the generator on 8 cores, 1 GB of real players move at 8,000 writes/s. In four verified runs that alternated with 0.2.0 on an idle
machine, the slowest write took 81, 68, 110 and 63 ms, against 74, 65, 45 and 68 ms. Control windows had 11 to 21 ms. The scheduler's counts of each thread show why:

| Cores | Control | Copy | Catch-up |
|---|---|---|---|
| All threads | 4.3 | 7.1 | 7.3 |
| Storage loops | 1.4 | 1.3 | 1.7 |
| Optimizing compiler (C2) | Under 0.2 | 1.2 | 1.4 |
| Transfer threads | 0 | 1.3 | 0 |
| Read lane, mostly the preload | 0.2 | 0.3 | 1.1 |
| Compaction | Under 0.2 | 0.6 | 0.5 |
| Storage loops **wait** for a core | 0.2 | 1.5 | 2.3 |
| Log threads wait for a core | 0.4 | 0.7 | 1.2 |

Freezes took 5 to 8 ms. In a trace on 4 cores, ZGC's pauses took under 0.3 ms once reached, but reaching one took up to 43 ms: the same wait for a core.
Log syncs were not traced. [A budget of CPU time](background-budget.md) had failed before.

## Options

Policies were set externally, by thread name. "All" is C2, compaction, transfer and preload. "Inlining" is `-XX:FreqInlineSize=80 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000`.
Three or four clusters ran at once on disjoint cores, one on the disk and the others on tmpfs, and histories were not checked. So compare these figures only with each
other. An asterisk marks 0.5 to 1.7 cores of steal time. Two further runs exceeded the harness's timeout during steal time, and so did one of the fourth row.

| Variant | Slowest write, ms | Write p99, ms | Move, s |
|---|---|---|---|
| Unchanged | 115\*, 204\*, 117, 43 | 87, 138, 80, 27 | 18, 11, 11, 7 |
| All on 2 cores | 46, 52, 102; with 8 malloc arenas 54\* | 22, 25, 71; 34 | 13, 18, 21; 17 |
| And at nice 19 | 111\*; in one session 77 | 63; 40 | 16; 14 |
| Or at `SCHED_IDLE` | 85 | 42 | 26 |
| All at `SCHED_IDLE`, on any core | 100\*, 47\*; in one session 48\* | 54, 33; 30 | 15, 13; 21 |
| And inlining | 111, 72 | 50, 45 | 10, 12 |
| C2 on 1 core and the others on 3, at nice 19 | 352 | 327 | 12 |
| All on 2 cores, and inlining | 58, 57, 59 | 35, 33, 33 | 15, 14, 11 |
| And nice 19 and `Tier3DelayOn=0` | 99\*, 62; with 8 arenas 53 | 57, 37; 28 | 15, 11; 10 |
| **C2 on any core with inlining; the others on 1 core (chosen)** | **71, 42, 32** | **33, 22, 20** | 13, 14, 15 |

The wrong guess was that C2 belongs with the background. Confined, it falls behind, the loops stay in profiling code and take 2.0 to 2.3 cores, and the host is as full as before.
It also lowered a saturated cluster's rate on 4 cores from 159,000 to 95,000 operations/s. The two halves of the chosen variant were not measured separately.

## Decision

- `BackgroundAffinity` confines the transfer threads and the preload of an incoming shard, and compaction while those work. No priority changes, so no thread can starve while it holds a lock.
- It does so only if the cores were 40% busy before the copy, so a move on an idle host is unchanged. It also ends above a load average of 2.5 for each core, where no core can be kept free.
- The preload of a shard that serves players stays on the read lane.
- Only local clusters with more processes than cores limit inlining. One saturated run did 149,000 operations/s with it and C2 at `SCHED_IDLE`, against 159,000; an earlier one lost 12%.

## Result, and the measured limit

In [three verified runs](../docs/performance.md#a-moving-hot-shard), the slowest write took 53, 72 and 40 ms, against 205, 79 and 93 ms on 0.2.0. The ratio of the medians is 0.57, or 0.72 against all
seven runs of 0.2.0. **The aims of 0.5, and of a p99 within 1.5 times the control's, are missed**: that ratio is 3.7 to 5.0. The control's slowest write rose from 14 to 17 ms to 17 to 26 ms, perhaps because of the inlining limits.

In the copy, the loops' wait for a core fell from 1.7 to 0.8 s per second. In the catch-up it only fell from 2.3 to between 1.3 and 1.8, because the host still uses 6.6 to 7.1 cores. Of those, 4.3 are loops, log and apply threads,
router and generator: the target group replays the writes at three times their rate, beside the source. No thread policy removes that. A lower minimum catch-up rate on a busy host is the next thing to try.

Small moves on 32 idle cores take 0.44 to 0.48 s, against 0.36 to 0.37 s on 0.2.0. That load is far below the threshold of the confinement; the cause was not traced. A large move on an idle host was not timed.

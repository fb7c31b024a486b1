# Batching the third copy, and reads on the primary

## Problem

At 6,400 operations/s, one group takes about 225 µs of CPU time and 3 context switches per operation, for 21 µs of work.
`tools/thread_cpu.py` on a5fe9d0a (medians of the runs below):

| Threads | CPU, ms/s | Switches/s |
|---|---|---|
| Router loops | 284 | 3,600 |
| Primary's loop | 217 | 2,100 |
| Each follower's loop | 160 | 1,900 |
| Each of three log threads | 104 | 2,400 |
| Three coordinators, all threads | 125 | |
| All, with compilers, collectors and apply threads | 1,473 | 19,000 |

Each commit wakes both followers' loops three times: for the entries, their sync and the new commit index. Only one follower is needed.

## Design

`AppendBatcher` (`--third-copy-interval`) sends the asynchronous follower one append per interval, and lets the next append carry each
commit index. The commit rule is unchanged. Batching stops for 5 ms once the other follower is 2 ms late with an entry that the primary has synced,
or with a read index probe; also for control entries and large backlogs. The check shares the lag timer, which then runs every 3 ms.
A follower's read index request flushes its append, so a read never waits for the interval.

The first version stopped for a whole interval after each late acknowledgement. In the simulator, one slow sync then ended batching for 30 ms.

`--prefer-primary-reads` gives a primary every read up to 40% utilization, and almost none from 70% or with 32 excess pending reads.

## Each change by itself

Commit 21397cc7. `bench game --players 20000 --rate 6400 --warm-up 35s --duration 12s` on one group with 11 GiB, which is shorter and smaller
than `small-steady`. Four clusters ran at once, each with its generator on 8 of 32 cores, **on one shared disk**. The first four rows alternated
with the last four. Every history passed `verify`. Latencies are medians of the three runs.

| Variant | Operations per core-second | Ratio of medians | Read p50; p99, ms | Write p50; p99, ms | Switches/s |
|---|---|---|---|---|---|
| a5fe9d0a | 4,449, 4,411, 4,920 | | 1.25; 3.4 | 2.25; 5.3 | 19,000 |
| Defaults | 4,251, 4,358, 4,755 | 0.98 | 1.26; 3.4 | 2.26; 5.0 | 18,800 |
| A. `--third-copy-interval 20ms` | 4,707, 4,965, 5,271 | 1.12 | 1.23; 3.1 | 2.22; 5.1 | 16,700 |
| B. `--prefer-primary-reads` | 4,090, 4,463, 4,842 | 1.00 | 1.28; 3.4 | 2.29; 4.9 | 18,700 |
| C. `--event-loops 1` | 4,390, 4,552, 4,762 | 1.02 | 1.25; 3.5 | 2.12; 5.3 | 19,000 |
| A, B and C | 5,217, 5,179, 5,758 | 1.17 | 1.31; 3.7 | 2.27; 6.0 | 14,800 |
| Those, and `--batch-interval 500us` | 4,285, 4,463, 4,485 | 1.00 | 0.73; 3.1 | 1.77; 5.2 | 18,700 |
| Those, and `--batch-interval 0s` | 3,990, 4,243, 4,240 | 0.95 | 0.47; 2.6 | 1.52; 4.7 | 20,500 |

B gains nothing alone, because every commit still wakes both followers. With A, it takes the third member's loop and log thread from 260 to 65 ms/s.
Both are off by default: with A, a follower's stall costs up to 5 ms, and with B, reads wait for a paused primary.

## Smaller costs

Shares of all samples in one `perf` profile of 4 s on a busy host, in which the compilers had 21%:

| Cost | Share | Result |
|---|---|---|
| Reflection that encodes the continuity record at each sync | 1.3% | Now written directly. The gain is below the noise of the runs above |
| `LostCpuMeter` looks up a bean at each tick | 0.2% | Now once; also below the noise |
| The second log write (`BlockBackups`) | 2.6% | One `io_submit` for both writes was not built. It can save only part of this, and would bypass the `pwrite` interception of the disk tests |
| Coordinators query each other, with a new connection and thread each time | 2.6% | Unchanged. A fleet has three coordinators for all of its groups |
| Their polling threads | 0.2 to 0.6% each | Unchanged |

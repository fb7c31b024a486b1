# Pipelined commits, and a lazy third copy by default

## Problem

A primary submitted a batch only after the previous one had committed, so a write waited for one and a half commits. At 6,400 operations/s, the two followers'
loops and the three log threads took 121 of 300 µs for each operation, although a commit needs only one follower.

## Options

| Option | Verdict |
|---|---|
| Commit on any two members | Rejected: P1 needs the primary's disk |
| Several unsynced batches in one log | Not built. Recovery tells a torn tail from damage by there being only one, and the device would serialize the flushes anyway. |
| Submit whenever the primary's disk is idle | Chosen, with at most four uncommitted batches, so that a disk that is much faster than the network still gets batches |
| Batch the third copy by default | Chosen, with the changes below |

[The earlier batching](third-copy-batching.md) needed these changes to be a default:

- Its fixed timeout of 2 ms ended batching for good on a network with a longer round trip. An acknowledgement is now late 1 ms after the other follower's usual one, which also
  ends batching when the semi-synchronous follower is the more distant one.
- An append is sent at 64 entries, which bounds the work that a stall leaves for the other follower.
- A group with a move or a switchover does not batch: there the slowest write matters more than CPU time.
- Routers sent alternate batches of reads to each follower, which woke the third member anyway. They now prefer the semi-synchronous one, fully up to 30% utilization and not at all from 60%.
- A client that reads each write at once would make the follower ask for every commit index. The primary sends it unasked while more than a quarter are requested.

## Each change by itself

One warm group and three routers on 12 cores of a 32-core machine, with switches that changed between runs of 5 s; two rounds. The host was busy at times, and equal runs differ by up to 30%, so the
share of the third member is the reliable figure. CPU time is in µs for each operation, as loop + log thread.

| Load | Variant | Write p50, ms | Primary | Semi-synchronous follower | Third member | All |
|---|---|---|---|---|---|---|
| 6,400 operations/s | One write for each sync | 1.98, 1.98 | 36 + 15, 33 + 13 | 26 + 14, 24 + 12 | 27 + 14, 25 + 12 | 223, 204 |
| | And the pipeline | 2.01, 2.25 | 38 + 16, 43 + 18 | 28 + 15, 32 + 16 | 29 + 14, 33 + 16 | 235, 268 |
| | And the lazy copy, with reads on one follower | 2.10, 2.50 | 35 + 17, 41 + 20 | 40 + 16, 46 + 19 | 5 + 2, 6 + 3 | 255 with a compaction's 38, 263 |
| 8,000 writes/s | One write for each sync | 1.50, 1.65 | 60 + 21, 59 + 21 | 24 + 19, 25 + 19 | 24 + 18, 24 + 19 | 254, 303 with a compaction's 49 |
| | And the pipeline | 1.19, 2.18 | 73 + 28, 71 + 23 | 35 + 27, 35 + 22 | 30 + 26, 28 + 22 | 299, 299 |
| | And the lazy copy | 1.32 | 62 + 28 | 30 + 26 | 8 + 4 | 238 |

On loopback, the pipeline makes about 40% more commits at 8,000 writes/s, and the lazy copy pays for them. At the lower load, the routers' tick spaces the batches, so it changes nothing.

## Together

`tools/measure.py cost-6400` with three routers of one loop, 31,000 players, 18 s of warm-up and 5 s measured, alternating on a 32-core machine. The later build also has [one write for each sync](log-format.md#one-write-for-each-sync),
[sliced ticks](tick-slices.md), and followers that start their sync before they apply. CPU time includes the coordinators and the compilers. The first two earlier runs waited 44 and 36 s for the host's cores, and the others 2 to 13 s, so
the last run is the fair one.

| | Before (456fc453) | After |
|---|---|---|
| µs for each operation | 389, 371, 343 | 307, 287, 277 |
| Write p50, ms | 3.04, 2.51, 2.14 | 2.08, 2.04, 1.92 |
| Write p99, ms | 11.9, 5.6, 5.4 | 5.0, 4.3, 4.1 |
| Read p99, ms | 7.1, 3.7, 3.3 | 3.1, 3.0, 2.7 |

What stands in the way of 1.1 ms: the routers' tick holds a request for 0.7 ms on average; without it, at 8,000 writes/s, the median was 1.2 to 1.3 ms. The effect on the slowest write of a move, and
that of a real network, were not measured.

## The commit index beside a lagging member

The scripted simulations first kept a third-copy interval of 0, and so missed an outage of the new default. The primary delayed a message that carried only the commit index. If it exited then, and the third member's
volume was full, its successor could not commit, and refused fresh reads of an acknowledged write's shard. The commit index is now sent at once while the third member lags (`DiskSpaceTest`), and the simulations use the default.

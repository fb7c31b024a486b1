# Where the time goes after page directories and pipelined commits

Commit 64b0b41c against 0.4.0, in three alternating runs on an idle 32-core machine with one disk. [Performance](../docs/performance.md#moves-of-cached-and-uncached-players) has the command and the totals.
This is the brief's rate on one shard, but not its size: the shards have 1 GB and 60 MB instead of 23 GB, and no follower lags.

**The limit.** A write that meets a switch needs about two commits and two further messages, which is under 5 ms on one machine. The control windows' slowest writes, 9 to 22 ms in five runs and 71 in one, are the floor that a move can reach today.

| Slowest write by phase, ms | Uncached | 0.4.0 | Cached | 0.4.0 |
|---|---|---|---|---|
| Before the move | 15, 10, 17 | 11,903, 11,215, 6,795 | 9, 10, 14 | 12, 12, 9 |
| Copy | 17, 31, 39 | 14,615, 13,435, 13,754 | **288**, 20, 24 | 32, 20, 16 |
| Catch-up | **101**, 21, **306** | 13,165, 13,992, 13,312 | **248**, 9, 25 | 20, 14, 29 |
| Within 1 s of the switch | 19, 21, 20 | 13,173, 13,992, 13,312 | 16, 15, 17 | 20, 14, 29 |
| After the switch | 18, 20, 58 | 13,402, 13,787, 13,165 | 16, 15, 17 | 15, 13, 18 |

| CPU seconds in 4 s without a move, median | Uncached | 0.4.0 | Cached | 0.4.0 |
|---|---|---|---|---|
| Storage nodes | 26.6 | 41.3 | 16.0 | 16.0 |
| Routers | 6.3 | 8.6 | 6.1 | 5.7 |
| Coordinators | 1.3 | 1.2 | 1.4 | 1.3 |
| Bytes read for each operation | 6,400 | 16,800 | 0 | 0 |

- The uncached shard is no longer overloaded: it reads 62% fewer bytes, and the servers take a third less CPU time. That is the sum of all changes; [the directories' own gain](page-directory.md) was measured in the engine.
- The cached shard gains nothing. Its CPU time is the same, although [the commit](commit-pipeline.md) alone had lowered it at a lighter load, and its move takes 1.3 s longer, which matches the [target's warm-up](target-warm-up.md).
- **The tail has moved from the switch to the copy and the catch-up.** Three of six moves stalled there, while the host withheld almost no CPU time. The stalls are not traced, and the runs did not divide the time into computing, disk and waiting.
  Untested candidates are the new work of those phases: the rehearsed requests, the preloading, the faster copy on the shared disk, and the change from batched to immediate third copies when a move starts.

**Saturation has become slower** ([runs](../docs/performance.md#cpu-time-with-small-players)). By the medians, the router takes 15.3 instead of 11.6 µs for each operation, and the storage nodes 20.4 instead of 14.8.
That is not traced. Untested candidates are the router's queue, which serves the newest calls first, the smaller batches of pipelined commits, and the reads on one follower.

**What stands in the way of 15 ms** is those stalls first, and then the control's floor.

# The pace of the catch-up, and distant moves

## Problem

The change stream's window had two jobs: it bounded the work of one commit on the target, and it set the rate. So the catch-up drained 9 to
10 MB/s, and still ran in iterations of several milliseconds. The freeze policy also counted the round trip and the source's commits against
the budget, so distant and slow groups could not switch.

## Design

| Option | Result |
|---|---|
| A larger window | Not repeated. An earlier experiment drained 60,000 instead of 33,000 writes/s, and raised p99 from 10 to 16 ms. |
| One small batch for each commit | Not built. With 4 ms commits, 64 writes give 16,000/s. |
| A window of bytes, a queue on the target, and several small batches uncommitted | Chosen. A batch is sized for 200 µs from the measured cost of appending and applying earlier ones. |

A 1 GB shard then caught up in 1.8 s after a copy of 8.3 s, which is about 45,000 writes/s (two moves, a whole cluster on one 8-core machine,
before the record cache). The guess that a time budget makes this invisible was wrong there: write p99 was 57 ms in the catch-up, against 8 ms
without a move, and event loops waited for cores. `CatchUpRateController` therefore also slows the stream while commits are slow. Its gain by
itself has not been measured.

Three faults followed from the queue and the higher rate:

- Its timer outlived the term, and a former primary appended entries. `MoveFaultMatrixTest` found that. `Primary` now checks it too.
- An import could fill both followers' tails, which stops the group's own commits. Acknowledgements now carry a warning.
- Three runs on 8 cores had writes of 0.9 to 1.5 s, with 12,000 to 15,000 `TRYAGAIN` retries each. The simulator reproduces such refusals with
  a target that starts slowly, which made the source throttle. The throttle now waits 3 s, and for the preload. Those runs were not repeated.

## Distance

Two causes came from reading. Each side answered on the connection of the other's last message, so batches could alternate between two connections
and be reordered. And the notice repeated a round trip's writes every 25 ms. The stream now keeps its connection, and the first notice omits what
the stream has sent.

These are single runs of 0b8d737a on one 8-core machine with `fault link`, at 8,000 writes/s on each shard. All 24 moves completed.

| Round trip | Slowest write of each of four moves | Of two windows at the farther owner | Of 70 s with a drain and a balancer move |
|---|---|---|---|
| 12 ms | 64, 45, 78, 65 ms | 32, 77 ms | 937 ms, with the retries above |
| 30 ms | 64, 76, 74, 84 ms | 62, 49 ms | 85 ms |
| 80 ms | 99, 121, 95, 541 ms | 96, 93 ms | 154 ms |
| 150 ms | 183, 182, 162, 194 ms | 172, 176 ms | 182 ms |

The 541 ms coincide with a run in which no write of either group completed for 319 ms. The cause is unknown. An injected delay has no congestion
control, so TCP's slow start on a router's idle connection to the new owner is untested.

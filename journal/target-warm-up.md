# Warming a move's target up

## Problem

In a process's first move, the slowest write took 78 to 195 ms, against 28 ms if the target had served ordinary traffic before. The new primary's event loop ran interpreted and profiling code. Imported writes compile
only the code that applies them. Synthetic purchases ran only for shards above a quarter of the cache, and whatever the shard's own commands were.

## Options

| Option | Verdict |
|---|---|
| The source sends its requests as a router would, with a flag | Not built. It also warms the sockets and the dispatch rules, but a target that overlooked the flag would execute a write twice |
| A second request handler, whose log discards | Not built. Expiry, chunks and restart skips each reach the log by their own path |
| **Encoded copies in a message of their own** | Chosen. They pass the codec, the admission queue, the engine, the workers and the responder. The class that executes them has no reference to the log |

A copy gets another request ID, or it would only find the imported record of its original. It never joins a real write's resend, which would share its reply without being logged.

The latency of the copies cannot show that their code is compiled: it is steady in the profiling tier too. So the warm-up lasts until the process has seen 20,000 writes, and then until a window of 500 is no faster than the last.

## Result

`cached-move` with three moves on an idle 32-core machine, in three alternating runs. The target also served 1,000 operations/s of other shards, so it was not wholly cold.

| | Without any warm-up | With it |
|---|---|---|
| Slowest write of the first move, ms | 23, 22, 21 | 21, 28, 14 |
| Slowest write within 1 s of any switch, ms | 23, 22, 15 | 21, 20, 14 |
| Slowest write of the control windows, ms | 16, 13, 12 | 11, 16, 14 |
| Cores of the target's compilers after the first switch | 3.7, 3.4, 4.3 | 1.9, 1.7, 1.1 |
| Catch-up of the first move; of later ones, s | 1.1 to 1.6; 1.1 to 1.5 | 2.6 to 3.0; 1.2 to 1.5 |

The gain in latency is within the noise there. With the warm-up, each run's slowest write was in the copy, where nothing is rehearsed. An idle target was not measured.

# Moves of real players with the record cache

## Method

A temporary patch recorded slow events, slow worker tasks and the slowest write of each 250 ms. Each row is a single run of two moves, with
8,000 purchases/s, 2,863 active players and nodes of 2 GiB. Nothing was tuned as a result.

| Machines | Slowest write; control | Write p99 of the worst phase; control | Copy | Catch-up | Whole move |
|---|---|---|---|---|---|
| One with 32 cores, at a load average of 14 to 21; a shard of 2 GB; with the patch | 25; 17 ms | 11.4; 4.6 ms | 3.0, 3.4 s | 4.3, 3.7 s | 69 MB/s |
| Three 8-core VMs with a member of each group, joined by tunnels; 3.4 GB; with a profiler | 63; 36 ms | 39; 21 ms | 25, 31 s | 10, 17 s | 21 MB/s |

The VMs' median write took 10 ms without a move, and their links were not measured.

## Observations

- The guess that writes are slowest after the switch was wrong. The slowest write was in the copy twice, and in the catch-up twice.
- On one machine, the mean write went from 1.7 ms to between 2.1 and 6.8 ms in the copy. The slowest write waited for log syncs of 18 to 21 ms, in both
  groups at once, near the end of the copy.
- The preload probably sets the length of a short catch-up. At the stream's minimum rate, the backlog of a 3 s copy takes 1.5 s, and the
  preload's two tasks were the largest use of CPU on the target's primary.
- A target's first allocations of cache segments took up to 37 ms on worker threads. One callback of a store task stalled the event loop for 9 ms,
  perhaps because it had to allocate a segment itself.
- A process's first move stalls its event loop for 5 to 8 ms when the move begins, and for 7 to 8 ms when the catch-up begins. Later moves do not.
- In a profile of small moves, `LostCpuMeter` had about a third of the event loops' samples in ticks and move code. At each tick it reads two files of
  `/proc` and looks up the operating system's MXBean, all on the event loop.
- From reading the code: `SlowCommitDetector` adds the intervals of a catch-up to its baseline, which makes it more tolerant of the next copy.

## Not tried

Sampling the CPU statistics on another thread, allocating a reserved cache at startup, and more preload tasks while a move waits for them.

# One budget for background work: built, and not kept

## Problem

With ten processes and the generator on 8 cores, a move of 1 GB of real players at 8,000 writes/s raises the CPU use from 5 to 6.5 cores to about
7.5. The six storage loops then wait for a core for about 2 s per second, against 0.3 to 1.2 before. The aim was half of 0.2.0's slowest write, and a p99
within 1.5 times the control's. **Neither was reached.**

## Designs

Commit d8e47b5a has design B and the limit on bulk reads. The next commit removes them.

- **A.** Each node has a token bucket of CPU time for the preload, scrubs, checkpoint uploads and the expiry sweep. Its rate halves after 20 ms in which the
  event loop and the log thread waited for a core for over 10% of the time, and otherwise rises linearly. The floor is 0.25 cores. A task waits before it
  starts and then runs at normal priority, so there is no priority inversion.
- **B.** The same bucket also paces the writing and verification of received copies.

## Measurements

The workload is that of [a moving hot shard](../docs/performance.md#a-moving-hot-shard). Every history passed `verify`. Four clusters ran at once on disjoint
sets of 8 of 32 virtual cores, which probably slows each core: compare these figures only with each other. One move cluster used the disk, and two used tmpfs.
Thread policies were set externally, by thread name. Each value is one run. Four further runs exceeded the harness's timeout, during steal time.

| Variant | Storage | Slowest write, ms | In the control | Write p99, ms | Move, s |
|---|---|---|---|---|---|
| No budget | Disk | 110 | 15 | 73 | 14 |
| A | | 193 | 37 | 147 | 15 |
| A, optimizing compiler (C2) at `SCHED_IDLE` | | 91 | 26 | 64 | 13 |
| A, with C2, compaction and preload confined to 2 cores | | 89 | 36 | 62 | 15 |
| A, no C2 | | 338 | 33 | 320 | 19 |
| No budget | tmpfs | 123 | 17 | 97 | 12 |
| A | | 87, 77 | 16, 25 | 59, 51 | 12, 11 |
| A, with 3% instead of 10% | | 92 | 16 | 67 | 11 |
| A, C2 at `SCHED_IDLE`; also the generator's; or with 3% | | 88; 101; 85 | 23; 24; 18 | 53; 76; 50 | 12 |
| A, C2 at nice 19 | | 73 | 14 | 57 | 11 |
| A, confined | | 68 | 23 | 36 | 12 |
| A, no C2 | | 914 | 31 | 857 | 18 |

The second series ran on another machine and a later base. An asterisk marks about 1.5 cores of steal time.

| Variant | Storage | Slowest write, ms | In the control | Write p99, ms | Move, s |
|---|---|---|---|---|---|
| B | Disk | 255 | 21 | 209 | 18 |
| B, floor of 0.125 cores * | | 3,726 | 57 | 1,997 | 28 |
| The same, confined, minimum catch-up rate of twice the write rate * | | 9,611 | 39 | 7,574 | 24 |
| No budget * | tmpfs | 297 | 39 | 211 | 23 |
| B * | | 210 | 41 | 135 | 23 |
| B, floor of 0.125, minimum catch-up rate of twice the write rate * | | 312 | 47 | 176 | 25 |
| B, floor of 0.125, confined | | 77 | 19 | 55 | 22 |
| B, floor of 0.125, C2 at nice 19, 8 malloc arenas | | 91 | 16 | 59 | 24 |

## Decision, and the measured limit

The budget gained about a third on tmpfs and lost on the disk, with too few runs to tell either from noise. It was not kept.

It did hold its tasks near the floor: 0.9 cores for three members, or 0.5 with the lower floor. The wrong guess was that this would end the loops' wait. That stayed
near 2 s per second with either floor, because the rest is outside the budget:

| During the catch-up | Cores |
|---|---|
| Storage loops, which now run the shard's writes in two groups | 1.5 to 2.2 |
| C2, which is mostly as busy before the move, after 10 s of warm-up | Usually 1.3 to 2.0 |
| Apply and log threads | 0.7 to 1.7 |
| RocksDB | Up to 1.9 |
| Generator and router | About 1 |

The copy's first seconds took 1.3 to 2.1 cores with or without B. Its event loops and its sender are not paced; their share was not measured.

Confinement had the lowest slowest write in three of the four groups of runs, and is the only variant that bounds C2 and compaction across processes. It was not
built in: its effect on compaction at saturation is unmeasured, and so is the cause of its 9.6 s run. Try it next, with a lower initial copy rate on a busy host, and
measure one cluster at a time.

## Players beside a job

`bench batch-job --players 3000 --active-players 300 --warm-up 12s --duration 5s`, with one group on 8 cores and tmpfs, so no read waits for a disk. The variant admits
reads with a large expected reply to the worker threads in a class of their own. One run each:

| Running bulk reads | Read p99 alone; beside the job, ms | Write p99, ms |
|---|---|---|
| Up to 64 (kept) * | 11.8; 14.0 | 17.2; 16.6 |
| 1 * | 9.4; 14.9 | 11.9; 14.8 |
| 2 | 6.5; 12.1 | 7.5; 12.4 |

No gain is visible, probably because the router already limits the bulk reads in flight. Data that exceeds memory was not measured.

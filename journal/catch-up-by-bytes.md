# Moves of shards whose writes carry kilobytes

## Problem

A shard that moved under 8,000 writes/s of a few KB each failed thousands of operations. The benchmarks had missed that: their writes were small,
and the Java client retries with backoff. `bench --resend-after` now resends as a game server does.

## Reproduction

All runs are on an otherwise idle 32-core VM, with six nodes of 2 GiB on one disk, and verified histories. In this table each cell is one run of 0.2.0,
with a probe that sampled at each tick what the stream and the importer waited for.

| Workload | Result |
|---|---|
| 100 MB of small players, Zipf 0.99, 4 KB | No error; slowest write 34 ms |
| 1 GB of real players who save 4 KB; 8 KB (`save-moves`) | No error; 25; 26 ms |
| 50,000 incompressible players of 12 KB, Zipf 0.6, 4 KB (`large-write-moves`) | 38 errors and 307,000 resends; 10 s |

The first guess, that the size of the writes suffices, was wrong. With few busy players the store combines most writes in its batches. The collapse
needs writes that are spread over about as much data as the cache holds, so that the store and the cache misses use the disk too.

## Roofline

`dd` writes 1.7 to 2.0 GB/s, or 630 to 660 MB/s with a sync after each 128 KiB, and reads 1.7 GB/s. A pinned or young log has no segment to reuse, so each
byte is written twice on each member: 6 bytes on the disk for each byte that a group logs. With writes of W and an import of R, that is 6 W + 7 R plus the stores.

| Workload | W, MB/s | Disk traffic without a move | Limit of R at 1.7 GB/s | Measured R on 0.2.0 |
|---|---|---|---|---|
| Saves of 8 KB | 67 | 300 | 185 | 85 to 110 |
| Spread writes of 4 KB | 35 | 510 | 80, at the source's 15 bytes for each byte | 37 to 70 |
| Spread writes of 8 KB | 67 | 960 to 1,240 | 25 to 50, which is below W | |

The last row cannot converge with six replicas on this disk. It was measured with a new cache policy, and its load already failed during the copy.

## Causes and changes

| Cause | Change | Gain by itself |
|---|---|---|
| The stream waited for its own 256 KiB log reads in two thirds of the samples | It reads 1 MiB ahead | 2 of 159 samples instead of 81 of 121. The rate stayed near 110 MB/s, because the target then limited it |
| Zero-filling paused 1 ms for each 128 KiB, so no spare could be ready above about 100 MB/s. Steps were capped at 128 KiB | No pause while the spare is behind; steps of up to 256 KiB | Not separated. With the read-ahead, one pair of `save-moves` with 8 KB imported 118 to 132 instead of 55 to 127 MB/s, and took 5.6 instead of 9.0 s |
| A handoff could carry 512 KiB, which is 8 ms of such writes | The limit follows the write rate, up to 2 MiB | None seen |
| The rate never fell below 3 W, and the import ran RocksDB into write stalls. Primaries then changed, to members with colder caches | The catch-up nearly stops while commits are slow or compactions are behind | Not separated |
| After a change of the target's primary, the stream read the whole pinned log again, and imported nothing for seconds | It resumes at the last acknowledged batch | Not separated |
| The throttle refused writes for 3 s, although an open loop resends each of them | An ordinary move only delays writes. Another ends its throttle when retries accumulate | In the simulator, the slowest write is below 50 ms and below 1 s |
| Rates and the backlog counted writes, so a backlog of large values behind small writes seemed to diverge | They count bytes | Not measured |

**What failed.** Four times the importer's window and three times the handoff, without any throttle, did not raise the rate: the target's commits took
8 ms instead of 4, and the spread writes failed 423 operations. So the throttle was not the first cause, although it adds refusals later.

**Not built.** No throttle at all for an ordinary move would be simpler, but a job that writes large values in a closed loop could then prevent every move.
Repeating the copy instead of replaying the log would write each byte once and combine overwrites, but compactions replace the files meanwhile.

## Second trace

Those changes did not fix `large-write-moves`: in one pair, 0.2.0 failed 625,567 operations in 139 s, and commit 3c8098d8 was stopped after 190 s. The next probe
sampled the device's counters, each thread's CPU time and disk traffic, and the nodes' metrics every second.

**The roofline above was wrong, because `dd` ran for only a second.** Six writers of synced 128 KiB blocks reach 1.0 to 1.5 GB/s for that long, but 570 to 700 MB/s
from the fourth second on. At 4 KB the source writes 380 MB/s: 110 of log, 70 of flushes and 170 of compactions. A pinned log adds 110 of zeros. The device wrote 940 MB/s
while the target imported 38 MB/s, just above W = 35. So this move cannot converge on one such disk, and must abort without failing a write.

| Cause | Evidence | Change |
|---|---|---|
| The primary gave each 256 KiB its own sync, whereas followers merge what waits. Syncs of 8 ms thus limited its log to less than W | Commits of 140 to 500 ms; five switchovers in 40 s, with the copy unfinished. Later runs logged "syncs its log slowly" | A full batch waits for the running sync |
| The copy's baseline included the bulk load, and ignored compactions | A write stall on the source just after the copy | The last 32 intervals cap the baseline. The copy and the catch-up yield to compactions |
| Validating a worker's result visited every later write | 17% of the primary's loop with a slow disk | It looks its own rows up in the tail index |
| Random folds read the disk on the serial apply lane | Inferred: full tails without a write stall | A batch behind a backlog folds a sixteenth as often |
| The catch-up's minimum of 8 MB/s and the zeros kept the disk saturated | 3,000 to 8,000 operations in flight for 25 s | It pauses, and the move aborts if that does not help |
| A preload counted as progress while the backlog grew | From reading | It counts only after the catch-up |

| Cumulative, single runs | Result |
|---|---|
| Switchovers disabled, nothing else | 96,157 failures in 48 s. So they were a symptom, and the guess that cache misses caused them was wrong |
| The first two changes, and [cheap refusals](duplicate-requests.md) | No switchover; 18,747 operations in flight after 52 s |
| The first four | 588 failures in 56 s |
| All | No failure in 50 s; abort after 37 s |
| All, with writes of 2 KB | No failure; the move completed in 24 s, with at most 113 operations in flight in the samples |

Three runs then alternated with 0.2.0, which was stopped after 32 s with 99,877, 67,787 and 48,205 operations in flight. The new code aborted after 23, 22 and 29 s,
without a failure and with at most 992, 2,167 and 1,274 in flight. Only its first run continued to the end and was verified; its slowest write took 1.7 s.

**Not built.** Allocating segments without zeros would save 110 MB/s for each group, but each later sync in such a segment changes metadata. More read threads
would carry the misses through a saturated disk, at the expense of compactions. A move at 4 KB between separate disks is unmeasured.

## Slow writes before the abort

**The amplification has no simple cause.** Each member writes a logged byte 3.2 times: once to the log, 0.65 times in a flush and 1.5 times in compactions. Six members
at W = 35 MB/s thus need 670 MB/s without any zeros, before the target gains on the source at all. Unzeroed segments would not make this move converge on 620 MB/s, so they are still not built.

The controllers caused the slow writes. The copy began at 150 MB/s for each member, and the catch-up returned to 3 W at the first tick with fast commits. Both watched only commits, whereas
most of these writes also wait for a cache miss. `MoveLoadLimit` watches the time from a write's arrival to its reply. It starts the copy at its minimum rate and the catch-up at 1.5 W, pauses
while writes are slow, and lowers the multiple by 30% for each 200 ms of overload. Below 1, the move waits for a twentieth of its age, and aborts. This replaces the abort after 2 s of slow commits.

Each row is one run of `large-write-moves` on 32 cores. These runs did not alternate, and the disk of the first three reached 1,000 MB/s.

| Build | Result | Slowest write, ms |
|---|---|---|
| Before | Still catching up when it was stopped after 70 s; at most 229 operations in each second's sample | Not reported |
| Pauses from 20 ms | Aborted after 34 s; at most 495 operations in the samples | Not reported |
| The same | Aborted after 15 s | 35 in the copy, 144 in the catch-up, 1,333 afterwards |
| Pauses from 10 ms or three times the usual latency, overload from twice that (chosen; verified) | Aborted after 12 s, in the copy; no failure | 79; 19 afterwards; 22 in the control |

`save-moves` still completes: in one verified run, in 9 s and with a slowest write of 27 ms.

**Unexplained.** The write of 1,333 ms came about 6 s after the abort, while commits took 3 ms and the source's tail grew. The guess was the deletion of the target's stores. But
three files that were truncated at 160 MB/s each, on a volume with `discard`, did not slow direct reads beside them.

A later attempt to trace it, with 1,500 writes/s of 16 KB on four shared cores, was limited by the CPU with and without the move: the slowest writes took 10.6 and 10.5 s. No store logged a write stall, and the move completed.
That neither shows nor excludes a defect. The trace needs a host on which the disk is the limit.

On a busy host, with 1,500 writes/s of 16 KB, a first version without the slow start of the copy aborted after 2 s with a slowest write of 164 ms, against 101 ms in the control.

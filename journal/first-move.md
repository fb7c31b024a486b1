# The slowest write of a small move, and of a cluster's first moves

## Method

A temporary patch recorded each slow event, worker task, commit and write of all processes on one clock, with stack samples of stalled event loops.
The cluster ran on 8 cores. There, cd188541 and 9a8acca did not differ: the slowest write of 40 moves was 34 and 35 ms.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The first call of a type switch, or of a record's `equals` or `hashCode`, generates classes | 2 to 6 ms of CPU each, several in a row in the first two moves | `CallSiteRewriter`. They left the stack samples, but the first move's slowest write only went from 56 to 47 ms, in single runs with other changes |
| Ticks and heartbeats run in cold code | Hundreds of events of over 0.5 ms in 20 s | None. Control windows have the ticks too |
| The copy shares the log's device | Slowest sync 4.9 ms in the copy, and 2.5 ms in a control window (medians) | None here |
| Import, preload and compilers compete for cores | Slowest write 19 ms in the catch-up, 12 in the copy, 7.5 at the switch and 5.2 without a move (medians) | See `paced-import.md` |

Replacing each switch by `instanceof` in the source would also work, but any later edit could bring the stall back. A call site cannot be linked
without running it, so a warm-up would have to run a whole move in each process.

## Result

The runs alternated on an idle 32-core machine, with windows that end 200 ms after the switch, and every history was correct. The new code is main
at 2a78d566 with the rate controller. 9a8acca made only 20 moves in each run, so the maxima are not comparable.

| | 9a8acca, 20 moves | New, 200 moves | Goal |
|---|---|---|---|
| Duration of a move | 506, 521, 521 ms | 272, 255, 273 ms | |
| Median slowest write | 7.8, 8.7, 8.2 ms | 7.2, 6.8, 7.5 ms | |
| The same, against control windows | 1.44, 1.67, 1.43 | 1.69, 1.63, 1.63 | 1.25 |
| Slowest write of the first ten moves | 15, 19, 18 ms | 23, 16, 24 ms | |
| The same, against control windows | 1.50, 1.55, 0.29 | 1.77, 2.04, 2.41 | 2 |
| Slowest write | 15, 24, 41 ms | 23, 17, 24 ms | 18 ms |
| Slowest write of the control windows | 10, 12, 62 ms | 14, 27, 22 ms | |

The goals are missed. Two of the three maxima are in the first ten moves, and these runs precede 324f476d, which removes further class generation.
The freeze took 1.9 to 2.0 ms at the median and at most 6.2 ms.

# Moves against control windows

## Problem

`bench hot-shard` measured 10 s without moves, and then 200 moves in a row. A maximum grows with the length of its window, so the two
figures were not comparable, and a noisy minute of the machine looked like the cost of a move. A move's window also ended at its
switch, although the target's cold cache and the source's deletion come afterwards.

## Decision

Each move is followed by a control window of exactly its length, in the same run. The bounds of windows, such as the second before a
switch, are known only afterwards. The hot stream therefore logs the send time and latency of each request in 8 bytes, and all
figures are computed at the end. A histogram for each window would have needed the bounds in advance.

A window lasts at least 2 s beyond the switch for the first ten moves and for long moves, and 0.3 s otherwise. With 2 s each, 200
moves and their controls would take over 13 minutes. A short window is stricter for effects inside it, because it adds less noise
to both sides. An effect that lasts longer counts for the control; the first ten moves cover those.

## A wrong guess: a small shard stays small

The estimate for 30 moves was 70 s. They took 200 s on 9a8acca. At 8,000 writes/s, request records grew the shard from 11 to
111 MiB, and a move from 0.6 to 2.7 s. Each move lengthens its window and its control, which lengthens the next move by about 5%, so
the run time was exponential in the number of moves.

| Option | Result |
|---|---|
| A short `--request-id-retention` | Not tried: the figures must hold with default options, and `bench` cannot set it |
| One control for several moves | Not tried: it only lowers the exponent |
| Continue on another shard after every 25 moves | 200 moves in 6 minutes on 8 cores, 0.35 s each (f9783af4). Chosen. |

The first version also started the first window directly after sampling the servers' metrics. The slowest read of an interval with
that sampling took 47 ms, against 18 ms in almost the same interval without it. No window includes a sample now.

## Limits

The coordinator reports the end of a move at once, but its progress only every 0.5 s. The phases of a shorter move are not separated,
and its "catch-up" has few samples.

## First figures

One 8-core virtual machine holds everything; one run each. Cells are move windows against controls, in ms.

| | Median slowest write | Slowest write | Write p99 |
|---|---|---|---|
| 9a8acca, 1.3 GB of real players, 1 move | | 63, 26 | 37, 11 |
| 9a8acca, small players, 30 moves of one growing shard | 11.5, 9.6 | 22, 14 | 7.1, 5.5 |
| f9783af4, small players, 200 moves | 10.1, 5.9 | 52, 16 | 12.6, 5.2 |

The last two rows have windows of different lengths, so their medians are not comparable.

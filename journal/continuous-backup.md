# Continuous backup

## Problem

A backup needed a stopped cluster, and nothing could undo a wrong write. A running backup must give a state that existed (P8), must not delay
writes when its archive fails, and may hold commits for 10 ms at most in normal operation.

## Decisions

Only the chosen designs were built, so the alternatives have reasons but no figures.

| Question | First design | Chosen | Why |
|---|---|---|---|
| Checkpoint | The files of a RocksDB checkpoint | Rows in indexed parts of 4 MiB | One player's restore reads a few parts instead of a shard, readers need no RocksDB, the simulator runs the same code, and a split can filter rows. It costs CPU in both directions. |
| Who drives uploads | The primary names an uploader, which runs on a timer | The coordinator, once for each cut | Segments end at the cut, and nodes store nothing. Log indexes are only hints: a chain grows by shard sequences, and any gap costs a checkpoint. |
| Proof of a cut | Each primary says that it held throughout | Two equal reports of every commit index | A duplicated request could restart a hold that had timed out. With equal indexes, the hold only makes success likely, and an idle group needs none. |
| A deposed primary | No term was allocated meanwhile | Also a follower's term | Old metadata does not know every term. |

A wrong guess: restart skips were first archived as writes. A segment with a skip spans the sequences of the history that a rollback has
abandoned, so a point of that history could choose it, and restore no writes. Skips now come from the point's lost ranges, and every segment is
consecutive.

## Measurements

Two groups, 10 processes and the generator on 4 cores of a shared machine with a load average of 50 to 77; archive on the nodes' disk.
`bench --players 20000 --rate 3000 --write-share 0.5 --duration 20s`, alternating, each pair with the backup first. Each run with the backup began
after its first checkpoints.

| Pair | Write p99 with / without | Write p99.9 | Server CPU |
|---|---|---|---|
| 1 | 19.0 / 14.6 ms | 34 / 29 ms | 46.8 / 42.3 s |
| 2 | 13.8 / 13.1 ms | 21 / 22 ms | 41.3 / 39.1 s |
| 3 | 13.1 / 24.9 ms | 27 / 71 ms | 42.7 / 34.1 s |

CPU rose by 11%, 6% and 25%, against a target of 10%. The runs without the backup differ by 24% among themselves, and the JVMs were still
compiling, so this neither meets nor refutes the target. The 30 holds took 0.8 ms on average and all less than 5 ms; none was voided.

Unmeasured: more groups, several regions, S3, and the cost during a checkpoint.

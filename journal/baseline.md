# The baseline

The baseline is commit cb3e4bd, the first on which the main job ran end to end. Later versions are measured against it.

## What it showed

3 groups, 3 routers, 60 s at 5,000 operations/s with 90 moves, every second one returning its shard: no violation in
329,752 operations and no client-visible error. After `kill -9` of all 15 processes and `cluster up`, `verify` read 9,914
players again and found each of the 47,528 acknowledged purchases exactly once. Builds shared the machine during that run.

## Its figures

32 AMD EPYC cores, nothing else on the machine; `cluster up --groups 3 --routers 2 --event-loops 2 --memory 32GB`. The
commands are in `docs/performance.md`. The first run had 60 moves and a shorter warm-up.

| Run | CPU wait for the host | Freeze p50 / max | Slowest hot write | Operations/s at saturation | Per core-second |
|---|---|---|---|---|---|
| 1 | 8 s | 8.7 / 51 ms | 80 ms | 454,246 | 30,181 |
| 2 | 728 s | 17.1 / 226 ms | 426 ms | 395,207 | 28,819 |
| 3 | 299 s | 9.8 / 40 ms | 82 ms | 406,022 | 28,423 |
| 4 | 40 s | 10.7 / 24 ms | 49 ms | 487,001 | 32,934 |

# The cost of a group's history

## Problem

A group keeps the state of every shard that it has held. Each tick visited all of them, and the primary reported each one every second, with its last
move and its lost ranges. The coordinator needs those reports once, or again after it has lost its metadata.

## Design

`GroupState.listShards` has only the present shards. The coordinator acknowledges a term and log index, and the primary omits the former shards, ended
moves and lost ranges that have not changed since. The heartbeat names that index, so a coordinator that never acknowledged it asks for everything. While
a report may still change the map or end a move, the coordinator does not advance the index, so it stores no former shard itself.

## Measurements

`bin/simulate fleet --groups 16 --routers 4 --history-moves N` alternates 41 idle phases with those of a new cluster, and divides the medians. Single runs.

| Variant | Moves | Traffic | Coordinator CPU | Storage CPU |
|---|---|---|---|---|
| Ticks skip former shards; reports are complete | 3,000 | 9.00 | 1.94 | 1.67 |
| Reports omit former shards (8 groups, 64 shards) | 500 | 1.31 | | |
| They also omit the last move of a shard that has returned | 5,000 | 1.02 | 1.27 | 1.28 |
| The same, run again | 3,000 | 1.02 | 1.34 | 1.22 |
| The coordinator's rounds skip the 512 ended moves; it also has the changes of [its own entry](coordinator-load.md) | 3,000 | 1.02 | 1.15 | 1.21 |
| The same | 100,000 | 1.05 | 1.17 | 1.49 |

Most runs had a load average above 100. The storage nodes miss the target of 1.2. In a profile after 15,000 moves, 28% of the excess was the simulated disk's own count of its free
space, 11% the report of the copied stores that no scrub has confirmed, and 5% the periodic state file. The rest was spread over loops on the present shards, probably as cache misses.

## What still grows

- The group's state file, and thus the work of one move, has an entry for each former shard, up to the cluster's shard count. Stale routers and delayed
  messages of old moves need its route and highest move ID.
- Lost ranges are no longer sent, but are not pruned.

## Lost ranges

Each failover adds 31 bytes to every shard that is written afterwards. Each key version that a command returned, and each `WATCH`, visited all of a shard's ranges.
A command now visits only those after its own sequence, and those of forced recoveries. With 1,000 ranges, in three alternating runs of a loop on a busy host:

| Call | Before | After |
|---|---|---|
| `translateVersion` | 632 to 971 ns | 1 to 28 ns |
| `hasLossAfter`, for a recent sequence | 1,731 to 2,135 ns | Under 10 ns |

The folded token of a client of 0.2.0 still visits all of them. The state is not bounded, and none of these options was built:

| Option | Why not |
|---|---|
| Drop old ranges | Tokens never expire, so one of a lost write would be accepted |
| Compute the ranges from a rule | A range starts at the shard's last kept write, which nothing else records |
| Merge the oldest ranges, and refuse every token in their span | Safe for tokens, but the ranges are also the shard's exact history. A backup chain, the feed and a store's replay jump over each, and would jump over real writes. A move counts them, and a forced recovery compares the lists |
| Keep the newest ranges and a floor below which tokens are refused | The option to build. Each of those users needs its own rule for a position below the floor, a backup chain needs its own list back to its checkpoint, and the simulator must accept `BADTOKEN` for a valid token. That is a change of the format and of P2, for 11 KB a year at one failover a day |

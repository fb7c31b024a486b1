# Balancer

## Problem

When load shifts onto a few groups, bring the busiest within 1.25 times the mean and then stop. An average shard is
23 GB, so a useless move is expensive, and a balancer that never stops is worse than none.

## Design

Load is reads plus writes per second for each shard, smoothed with a time constant of 4 s. The estimate survives
moves and failovers, which reset the counters. A running move counts at its target.

Once a second, for each group from the busiest down, the planner tries the eight least loaded targets. The gain of a
move is the drop of the higher of the two loads. It picks the best gain divided by `1 + size / typical size`.

| Rule | Value | Reason |
|---|---|---|
| Start | Above 1.2 times the mean for 3 s, and 50 operations/s | Noise must not leave a group above 1.25, or start a move |
| Stop | At 1.1 times the mean, or with no useful move | Hysteresis |
| Minimum gain | A quarter of the shard's load, and about half of a typical shard's | A smaller gain only exchanges the two groups' loads |
| Beside a shard that alone exceeds 1.25 | 5% of the group's load | The limit is out of reach, so its quiet neighbors stay |
| Concurrency | 2 moves into or out of a group | Copies compete with foreground writes |
| Cooldown | 20 s for each shard | Five time constants |
| Size | A target stays under twice the mean size, or 1 GiB | Idle data must not pile up on one group |

A fixed minimum gain, such as 1% of the mean, was rejected without a trial: with 512 shards on three groups every
shard is below it.

## The local minimum

Two shards of 0.7 times the mean on one group, with every other group at 0.9, admit no move with a positive gain,
and the group stays at 1.4. The planner therefore has a second kind of move, used only when nothing else runs or
helps: it separates busy shards although the target is overloaded for a while, and ordinary moves then take quiet
shards off the target.

The first version never ended, in that case and in the random trials: the best ordinary move was to send the busy
shard straight back. The cooldown would only have slowed the cycle. The fix calls a shard *busy* above 0.2 times the
mean, and lets no ordinary move raise a target's sum of busy shards above both 1.2 times the mean and the source's sum.

## Results

`BalancerTest.regionalShiftsEndBelowTheLimit` runs the planner on 500 generated clusters of 3 to 64 groups, with 8
shards each, exponentially distributed loads, and 5 times the load on up to a third of the groups.

| | First version | Final |
|---|---|---|
| Every run ends | No | Yes |
| Clusters without a single shard above 1.25 | | 153 |
| Of those, ending below 1.25 | | 153; the worst at 1.248 |
| Moves per shard in those, mean | | 0.14 |

The planner is greedy, so this is evidence and no guarantee: some loads have no placement below the limit at all.

The balancer is off by default, because it spends disk and network bandwidth without being asked. Turn it on where
load moves between shards over minutes or hours.

## Second version: sustained load, cost and disk use

The sections above describe the first version. Its load planner remains, but its input and its triggers were wrong. With a time
constant of 4 s and a delay of 3 s, one `SCAN` export started 19 moves in 90 s: each shard is hot in turn, and the planner moved its
neighbors away. Below 50 operations/s it did nothing, and left 11, 5 and 0 shards on three groups.

`BalancerLoadTest` runs clients against 16 shards on three simulated groups, with a base load of 160 reads/s. One seed each:

| Case | First version | Second version |
|---|---|---|
| Export for 90 s, 6 s for each shard | 53 moves | 0 |
| Export for 90 s, 30 s for each shard | 26 moves | 0 |
| 1,000 reads/s on one group for 10 s | 7 moves | 0 |
| 11, 5 and 0 shards at 16 reads/s | No move | 5 moves in 22 s, to 6, 5 and 5 |
| 160 further reads/s on one group, lasting | 5 moves, from 2 to 8 s; ends at 1.09 | 4 moves, from 20 to 21 s; ends at 1.03 |

The price is the later reaction. With reported sizes of 23 GB (`BalancerPolicyTest`), ten times the load for 20 minutes moves nothing,
and a lasting doubling is balanced within 40 minutes by two moves.

| Choice | Alternative, and why not |
|---|---|
| The median of 17 intervals for each shard | A longer time constant: a burst of 100 times the load still crosses any threshold at once, and then stays for minutes. A longer delay on the group's ratio: an export keeps some group overloaded all the time. Both were rejected by reasoning |
| The mean of the samples within Poisson noise of that median | The plain median is 0 for a shard with under one request per interval, which is every shard of a quiet cluster with 16,384 |
| Nodes report the keys that `SCAN` returned, and each explains eight requests above the sustained rate | The median alone follows an export that stays on a shard for longer than the persistence period; the mutant `CountExportLoad` shows it at a base load of 480 reads/s (at 160, no neighbor is worth a move). Ignoring a scanned shard would let a perpetual scan disable the balancer |
| Persistence of four copy durations, from the size-weighted mean shard | One period for each shard would add up loads from different times. The factor of four, and the 16 KiB of copy that count as one request, are judgments and not measurements |
| Evening out starts only if the target stays at the mean load, and continues to 1.1 | Without that limit it would undo the load planner's moves. With it, it also fills a new group among 64, where no group is above 1.02 |
| Free space in multiples of the level at which a node refuses writes | A percentage would stop all balancing on a large, shared disk that is 85% full |
| A drain refuses pinned shards | Moving them would silently break the pin, and skipping them would never end |

### A wrong guess

I assumed that the medians of all shards follow a shift together. In `bench balancer` (4 groups, 64 shards, 2,000 operations/s,
32 cores at a load average of 21 to 28) the load changes several times before the shift, and moves began while the estimates were a third
too low: 10 moves, from 2.43 to 1.12. A group's latest load must now be within 20% of its sustained load. The next run took 6 moves, from 2.46 to 1.04,
the last after 9.4 s. These are single runs. That run also showed that the benchmark missed moves between two polls; it had counted 4.

### Aliasing of the load reports

The mutant `CountExportLoad` survived although the sustained load of one group had doubled. A trace showed a steady 150 reads/s measured
as 85, 150 and 250 in turn, so the latest load never confirmed the overload. Followers reported their reads once a second and the primary
sampled them once a second, so an interval held one, two or three reports. Averaging the last three intervals was not enough: a lasting
shift took 28 s, and the export caused one move. Followers now report five times a second as well, which gives the figures above.

Measurements are not stored, so a coordinator failover delays balancing by one period.

# Growth by load

The question was whether the balancer alone takes a cluster from one shard to many groups. Splits by load had no test, and had not run on real processes.
The policy needed no change. All runs were on a 32-core VM that other work kept at a load average of 50 to 75, and are single runs.

## One group to sixteen

`tools/fleet/growth.py` adds groups as fast as they start, under 4,000 operations/s of 50,000 players (Zipf 0.6). It killed four primaries and the elected
coordinator, and paused two primaries.

| After | Groups | Shards | Moves | Busiest group over the mean |
|---|---|---|---|---|
| 24 s | 5 | 8 | 4 | 1.23 |
| 66 s | 12 | 21 | 19 | 1.20 |
| 91 s | 16 | 28 | 27 | 1.09 |
| 189 s | 16 | 28 | 27 | 1.11, as the mean of the last 40 s |

Its 881,264 operations had no error and no violation, and every move completed. The write p99 was 20 ms, and the slowest write took 837 ms.

The script's former end condition took the first sample below 1.15, which noise can meet. It now waits for 40 s without a move or split.

The balancer starts at 1.2 and stops at 1.1, so 1.15 is not guaranteed. A throwaway simulation added groups every 3, 6, 12 or 25 s up to 6, 7, 11 or 16, at 1,500
reads/s. Its 16 runs ended between 1.03 and 1.14, with 1.6 to 3.3 shards for each group, and none moved a shard in its last 50 s. The thresholds therefore stay.

## A shard above its group's capacity

Three groups had one core each, and all load went to a pool of one shard: `bench --pool hot --players 20000 --zipf 0.6 --write-share 0.8`.

| Load | One group | After `balancer on` |
|---|---|---|
| Closed loop of 64 | 5,800 to 7,200 operations/s | 5 shards on three groups after 66 s, and 8,600 to 10,700 operations/s. No error. |
| 9,000 operations/s | 6,600 to 7,900 operations/s, and timeouts | Split after about 12 s and moved after 21 s. The errors, 139,340 in all, ended after 70 s. Then 9 shards served the full rate, with the busiest group at 1.15. |

Both histories verified. `LoadSplitTest` has the same case in the simulator, and the single hot key, at which the splits stop after three.

**A split makes an overload worse before it helps.** On the saturated core, goodput fell to 400 to 1,700 operations/s for 13 s. With one group on four
saturated cores it fell from about 20,000 to 2,200 to 5,000 for 3 s. The first guess was the trim's range deletions, but the dip precedes the switch. In those seconds,
the primary's optimizing compiler took 22 to 45% of a core, the children's cache preloading 25 to 35%, and the flush 14%, while its event loop fell from 40 to 20%.
Not tried: pacing the preloading by the event loop's utilization. It would delay the relief.

## Balancing that stopped early

`LoadSplitTest` failed after unrelated changes, with 1.17 and 1.20 times the mean. One sample of its load deviates by up to 0.1, so it now averages 60, but one case still
ended at 1.156. Balancing had ended between its two thresholds, 1.1 and 1.2.

| Attempt | Result |
|---|---|
| Stay active while no move helps | No change |
| Thresholds of 1.08 and 1.14 | Passed, but short bursts and scans then caused moves |
| Stay active for three, or two, cooldowns after each step | One case was still moving after 150 s |
| For one cooldown (chosen) | All balancer tests pass |

The last value was chosen by these tests. A load that settles below 1.2 times the mean by itself still starts no move, so 1.15 is not guaranteed.

Seven seeds for each of the test's three clusters later ended with means between 1.01 and 1.14, and no sample above 1.20. One had 16 shards in three groups, one more than the test allows.
The test now also bounds each sample by 1.25, and runs two further seeds and clusters against the documented 1.2.

## Which shard to split

`LoadSplitTest` with three groups failed for 3 of 12 seeds, and for its own seed after unrelated changes of timing. Three groups need a part of 1/32 to get below a ratio of 1.1, and the planner always split
a group's most loaded shard, so it divided all large ones before any part was that small.

| Variant, from 6 shards | Shards at the end | Seeds that fail |
|---|---|---|
| The most loaded shard | 11 to 17 | 3 of 12 |
| No split while a shard of the group may not move yet | 10 to 18 | 3 of 6 |
| A longer first measurement of each child | 12 to 17 | 8 of 12 |
| The least loaded shard with at least half of the gap to the least loaded group; chosen | 11 to 14 | 0 of 12 |

The first and third rows shared reads between both followers, so their concentration on one was not the cause.

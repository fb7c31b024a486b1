# Shards that follow a region

## Problem

With tags salted by hand, the balancer moved 4 of 16 European shards to the other region within a minute, and a drain sent 4 of 8 there.
Both saw only load and size.

## Decision

The existing planners run once for each region, and one new planner moves a shard between regions. It needs the origin of each shard's
requests.

| Option | Verdict |
|---|---|
| A region in each request, counted by storage nodes | Not built: bytes and a lookup on the request path of every cluster |
| Routers report a sample of 64 shards | Not built: at 4,096 shards that is an estimated 100 samples for a decision, too few to tell 50% from 60% |
| Routers report all counts every 4 s | Chosen: one increment for each request, and no message in a cluster of one region. At most one entry for each request reaches the coordinator. Its cost with 200 routers was not measured. |

A shard follows a region that has had more than half of its requests in each interval of the persistence period, and 60% over all of them,
at six standard deviations. The counts do not depend on the owner, so a move gives no reason to move back. The total is at least what the
owner has counted. Otherwise a partition, which hides one side's reports, would make the other side a majority (`TrustPartialReports`).

## Two regions, 80 ms apart

Each region had three storage machines, with one member of each of its three groups, and one machine for its router and generator; all had 4
virtual cores. Region a had two coordinators, and b had one. Every run's history was checked, without a violation.

**1. Local latency.** 4,000 operations/s in each region, alternating with a one-region cluster on the same machines. p99 in ms:

| | One region | Pool | Ratio of medians |
|---|---|---|---|
| a, reads | 8.9, 6.2, 5.9, 6.9 | 11.2, 6.2, 7.4, 6.3 | 1.05 |
| a, writes | 16.8, 9.9, 8.9, 11.2 | 17.9, 9.3, 10.2, 10.8 | 0.99 |
| b, reads | 7.2, 12.2, 13.4, 14.0 | 9.1, 12.5, 11.1, 18.3 | 0.92 |
| b, writes | 10.5, 14.8, 15.5, 17.0 | 12.9, 14.8, 14.5, 20.0 | 0.97 |

Single pairs ranged from 0.83 to 1.31, and 5 of the 16 were above the goal of 1.2.

**2. An event.** A pool of 15 shards on one group went from 1,500 to 4,500 operations/s. The region's groups had 4,487, 1,547 and 1,462
operations/s, and within 32 s of the event 2,563, 2,463 and 2,442, after six moves inside the region. My first setup was already uneven before
the event, so the balancer spread the pool early, and the event then needed one move. `pool bind` then took all 15 shards to the other region in
7 s under that load, without an error; the slowest write took 135 ms, against a median of 83 to 86 ms at a distant owner.

**3. Shifting traffic.** 90% of an unbound pool's requests moved to region b. Its six shards followed between 25 and 40 s later, each crossing
once, and the median write there fell from 86 to 8 ms. I had not expected what came first: two shards were balanced inside region a, because
uneven load counted sooner than the new origin, and their cooldown then delayed them by up to 15 s. A shard with a recent majority elsewhere
is now left alone. `RegionTest` reproduces it with 6 moves before and 4 after; the machines were not run again.

**4. A cut of 188 s.** Both regions kept serving 4,000 operations/s on their pools without an error: a for the whole cut, and b for the 40 s
until the next step, although a follower there was killed. The slowest writes took 61 and 91 ms. With `--replace-after 10s`, the spare in b
replaced nobody, and a new router there answered `/ready` with 503. A primary in b was then killed: its shards failed for the remaining 132 s,
and it was replaced within a second of the link's return. The coordinator in b rejoined the election only 81 s after that; I did not find why.

## The cost of 4,096 shards

Two groups with 8 or 64 shards each stand for 64 groups with 512 or 4,096. Small players, 12,800 operations/s for 20 s, alternating:

| Shards for each group | Storage CPU, s | p99 of reads, ms | p99 of writes, ms |
|---|---|---|---|
| 8 | 44.5, 44.2, 48.0 | 2.2, 1.8, 2.3 | 3.5, 2.9, 3.5 |
| 64 | 50.2, 52.5, 53.1 | 2.4, 2.7, 4.1 | 3.6, 4.1, 7.7 |

That is 18% more CPU on storage nodes, whose cause I did not profile. The manual recommends 32 for each group, between the two measured points.

One run had all 4,096 shards on four groups and one 8-core machine. It started 3,072 in 32 s, and `pool add` created the other 1,024 in 17 s at 4,000
operations/s, without an error; the slowest write took 189 ms. That density works, but reaches only 662 operations per core-second.

# Read placement under lag and overload

## Problem

Followers should serve the reads, 85% of all operations. When a follower lags by 5 s, it cannot answer a session that has
just written. The common fallback, the primary, then takes that load at the moment when the group is already in trouble.
A router also cannot poll for positions: with 200 routers and 192 nodes, the polls would outnumber the requests.

## Choice

The storage node checks the token, so placement is only a guess, and a wrong guess costs a second hop. Routers learn from
the hints in each reply.

1. Without lag, either follower gets a read, fresh reads included. The choice is random, in inverse proportion to
   `(unanswered reads + 1) / (110 - utilization percent)`. Always taking the less loaded one would move all routers at once.
2. While the primary or the semi-synchronous follower reports lag, the asynchronous follower gets only the token reads that
   its last reply for that shard covers. Its own report is ignored: a node that receives the log late cannot know. One in 128 of
   the other token reads goes to it, and at most one per group and second, so that its known position cannot stay stale.
3. `BEHIND` sends the read to the semi-synchronous follower, which has logged every acknowledged write.
4. The primary is last, with a quarter of a follower's admission limit.
5. A follower that leaves a read unanswered and is silent for 100 ms loses its reads, and gets none until it answers a
   probe. A busy follower that still answers other reads keeps a read for 600 ms, so that retries do not double its load.
   So does every member of a group that is slow as a whole; see [fleet.md](fleet.md).

The sample was first one read per group and second. A fleet's least loaded routers send a group only two reads a second, so
12.7% of their reads needed a second hop. The wrong guess was that their hints were stale. With the limit of one in 128,
the same routers measured 0.7%, 2.0% and 1.4%, and all 200 routers together 0.4%, 0.8% and 0.8%.

## Comparison with the simple policy

The simple policy (`cluster up --simple-read-policy` at commit 9a8acca, since removed) records the replica's position in the token, ignores lag
reports, and falls back to the primary.

`bench lag-spike --rate 2000 --sessions 20000 --players 5000 --duration 8s --lag-mode receive`, on 2 groups, 2 routers and
16 shards: the asynchronous followers receive the log 5 s late. Three runs of each policy, alternating, with the routers
restarted in between. Every history passed `verify`, with no client-visible error.

| Policy | Reads on primaries | Reads with a second hop |
|---|---|---|
| Simple | 41.2%, 40.6%, 41.9% | 41.1%, 40.6%, 41.9% |
| Chosen | 0.00%, 0.00%, 0.00% | 0.15%, 0.15%, 0.11% |

The machine was busy with other work (load average 27 to 50 on 32 cores), so these runs say nothing about latency. They
are also far below the 2 million sessions of the full scenario. The three differences between the policies were not
measured separately.

## Admission: a fixed limit was wrong

The first version allowed 4,096 unanswered reads per follower, on the estimate that this is 40 ms of work. That holds for
one router and a fast node. The node's queue is the sum over all routers, and a slow read that the router abandons stops
counting toward the limit while it stays in that queue.

`OverloadTest` models two followers that answer 4,000 reads/s together, offered 20,000 reads/s, in simulated time:

| Limit | Successful reads in seconds 4 to 6, of a capacity of 8,000 | One follower's queue at 6 s |
|---|---|---|
| Fixed | 0 | 30,696 and growing |
| Adaptive | 8,000 | 272 |

The adaptive limit (`ReadLimit`) falls by a quarter whenever every read of a 100 ms window took more than 150 ms, down to
128, and otherwise grows by half. Excess reads get `TRYAGAIN` at once, without a send. In the model, all reads succeed again
half a second after the load ends. The threshold is high on purpose: a cold JVM or a garbage collection must not cause
`TRYAGAIN`. The price is a queue delay of 150 to 350 ms for admitted reads during an overload. This has been measured in
the model only, with one router.

On real processes the same limit gave admitted reads a p50 of 58 to 71 ms and a p99 of 218 to 519 ms. It has since been
replaced by `QueueLimit`, which also covers writes; see [lag-spike.md](lag-spike.md).

Writes come first in three ways. Reads may use half of a router's request table, the primary's read limit is small, and a
primary refuses reads when its event loop is busy. One group may use a quarter of the table, so a stalled group cannot
block the others.

# Resends must not multiply work

## Problem

Game servers resend a call after 100 to 500 ms. On 0.2.0 each resend went to the end of every queue, and took its own worker thread and chunks. A move
that slowed one shard caused 0.3 to 20 million resends, and the goodput stayed near zero after the cause had ended.

Each queue serves the earliest deadline first, and shed only at fixed waits of up to 750 ms. With shorter timeouts it therefore started every request just before
its deadline. One run counted 305,600 `EXPIRED` refusals and no `OVERLOADED`, which is the only refusal that lowers a router's limit. The Java client's own queue has the same order.

## Design

| Option | Result |
|---|---|
| Extend the original's deadline | Not built. The stall guards judge each send by itself, and an abandoned duplicate would have prolonged a write |
| Run each duplicate after its original | Not built. A write would wait for a second commit, and reads that are not cached would run one at a time |
| Share the reply where that is provably right; otherwise run the duplicate at the original's queue position | Chosen |

- A write shares no error, because an error may concern one attempt only. A read shares a result that has reached its token or its read index.
- A router cannot know a read index, so it joins a fresh read only to one that it has not sent. It registers only requests older than one timeout check.
- Duplicates expire by themselves on a node. Otherwise those of a long command would fill the limit of large requests.
- Under overload, the node, the router and the Java client each refuse a request that has waited for half of its own timeout, or the client in its last 300 ms.

## Results

In the simulator, five attempts of a cold write or of a slow read cause one execution. The gains of the joins and of the earlier refusals were not measured separately.

`tools/measure.py overload -- --write-share 1 --warm-up 2s` ran once on each version, on a 32-core VM with the group on one core. Both histories passed `verify`.

| | 0.2.0 | Commit 3c8098d8 |
|---|---|---|
| Capacity, purchases/s | 12,300 | 13,700 |
| Resends in 10 s at 60% of it | 122,621 | 5 |
| Goodput in each 2 s at three times it, % | 17, 31, 18, 23, 25 | 70, 85, 97, 33, 88 |
| Failed operations from 2 s after the burst | 21,117 | 3,827 |

## The cost of a refusal

A profile of the burst had half of the storage loops' time in the reflective codec: each refusal carried the group's route. The loops stalled for up to 0.8 s, and the
coordinator changed the primary because routers could not reach it. A refusal for load now has no routes, and has a direct codec.

`tools/measure.py overload -- --no-verify` with the game's mix and a burst of 5 s (8 s in the first run), so the intervals are shorter than the default 2 s. The runs did not alternate.

| | Lowest goodput, % | Failed operations from 2 s after the burst | Changes of primary |
|---|---|---|---|
| Before | 6.5 | 0 | 1 |
| Before, with a profiler | 0.2 | 7,851 | 2 |
| After | 15 | 0 | 0 |
| After, with a profiler, and commits of 15 ms that also failed operations before the burst | 22 | 2,031 | 0 |
| After, with the nodes' C2 threads at `SCHED_IDLE` and no sampling of their metrics | 43 | 0 | 0 |

**The goal of 80% was missed** until [admission by queue delay](queue-delay.md). Without `SCHED_IDLE`, the loss is in the first two seconds, after which the nodes answer more than the measured capacity. The likely cause, not traced, is that the routers'
limits are fully open when the burst begins, so the nodes decode and refuse tens of thousands of requests in code that three JVMs are compiling on the same core.

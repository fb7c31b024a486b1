# Admission by queue delay

## Problem

`bench overload` offers three times the capacity for 10 s. Each operation is resent after 100 to 500 ms, each attempt has a timeout of 500 ms, and the
operation fails after 1 s. The lowest goodput of a fifth of the burst was 15% of the capacity, and 80% is required.

## Where the time went

These are single runs on six cores of a busy host: one for the three storage nodes, two for the routers and three for the generator.

| Observation | Cause |
|---|---|
| The nodes answered 35,000 to 80,000 requests/s while 400 to 49,000 operations/s succeeded | The Java client was saturated, and used its replies too late |
| Client profile: 21% in exception constructors, 23% in the watchdog | Each refusal recorded a stack trace. Sending a backlog kept the I/O thread from its sockets and its timer |
| The client's threads were fully busy for a second, and sent almost nothing | They failed late calls about as fast as new ones arrived |
| The nodes refused 2,000 to 17,000 requests/s, and compiled for a third of their core in the first second | A router's limit is open until a node refuses, which it does after 300 ms |
| Writes took 430 ms at the median, and 400 ms in the 2 s after the burst | They waited for half of their timeout in the router, and again on the node. Refusals also lower the limit, which regrows by a quarter in 100 ms |

With nodes that only the first compiler had compiled, the capacity halved and the generator kept up. Goodput was then 95%, and only the recovery of writes failed.
So the wrong guess was that the nodes lose their time on refusals alone. A client near its own limit loses more.

## Design

`QueueDelayLimit` refuses a small `CALL` in the router, before any queue, if the group's pending calls exceed its answer rate times the allowed delay. That delay is a
sixteenth of the remaining timeout for a read, and a quarter for a write. An old retry is therefore refused before a new call.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where? | The router | The node: it has decoded the request by then, and does not learn a read's own timeout |
| Which signal? | The pending count over the rate, which rises at once | The latency of answers, which lags by its own length |
| Which calls? | Those with a timeout below the router's | All: a batch with a long timeout should wait, and an ordered command must |
| When? | While answers are slow on average and an event loop is half busy | Always: one stalled shard, a failover or a slow disk would refuse the whole group's calls |
| Fairness | Sparse flows have their own limits | One limit: the client with the longest timeout would take all of it |

The Java client now sends at most four batches before it reads again, records no stack trace on its own threads, and refuses new calls on the caller's thread while it fails late ones.

## Results

| Cumulative, six busy cores, single runs | Refusals by nodes, per second | Lowest goodput, % |
|---|---|---|
| Before | 1,900 to 17,300 | 8; 52 with a profiler |
| The limit, the bounded sends, no stack traces | At most 1,800 | 17. The generator's three cores were saturated |
| And a generator heap of 6 GiB, beside a build on the same cores | At most 1,900 | 0.2, which showed the client's third cause |
| And refusals on the caller's thread, with nodes at half speed | At most 2,200 | 91, and a normal recovery |

The changes were not separated on a quiet machine. `tools/measure.py` now keeps the routers and the generator off the nodes' core, and gives the generator that heap.
On 32 cores, two unverified runs of commit 71470006 kept 85% and 108%. The second had a noisy host, and writes that took 590 ms at p99 before the burst; it failed 1,025 operations afterwards.

Two verified pairs then alternated on the six cores, with nodes at half speed, while other jobs shared those cores (load average above 200). Commit 79e956b2 kept 0% twice, and failed
71,108 and 0 operations after the recovery time. The new code kept 9% and 6%, and failed 0 and 589. **So the goal is missed on cores that other work saturates.** These runs did not record which process
lacked CPU time; in the earlier ones it was the generator.

**Cost.** A client with a short timeout gets `TRYAGAIN` in a slowdown of a few hundred milliseconds that it would otherwise have waited through. At 60% of the capacity
on one core, that was 0.2% and 0.3% of the calls in a quiet run's two phases.

**Not built.** The rate is the highest of ten windows, which overestimates a bursty group: writes take about 240 ms instead of 125, so more of them end after their operation has failed. The mean would waste less, and refuse more after a pause.

## Holding instead of refusing

The limit above covered only calls that name a short timeout. A client of `MULTIPLEX` without options names none, and `bench overload --driver plain` with uncached players of 100 KB collapsed for good:
0% of the capacity in the burst, and no success in the 6 s after it (three shared cores, 6,600 operations/s of capacity, one run). Each answer came after its attempt's 500 ms, and each resend added to that queue.
In that run the generator's only I/O thread was saturated too. For the libraries, each immediate refusal was retried up to eight times within one attempt.

| Question | Chosen | Rejected, by reasoning unless stated |
|---|---|---|
| How does a router learn a timeout that the client does not send? | From a resend: an equal request ID that is still unanswered, or a node's stored reply | A limit for all calls: a closed loop with a long queue would get errors, although it wastes nothing |
| What happens to the excess? | It waits in `OverloadQueue` for half of its timeout | An immediate refusal, which every client answers with a retry |
| In which order? | Newest first, so an admitted call ends before its resend | Oldest first: every call waits for as long as is allowed, and is resent meanwhile |
| Which calls after a burst? | First attempts, known by the time of their ID or by a table of recently held IDs | One stack. Measured in `ResendingClientTest` with permanent IDs and a table of only the IDs still held: 44% of the writes that began 2 s after the burst ended in time, against all |
| Other shards of the group | A shard with less than half of an equal share passes | A limit for each shard: their sum would be the group's queue |

Three alternating runs on a 32-core machine with a noisy host compared fc581edc with the change. The storage nodes shared one core, two routers had three, and the generator six. The load had uncached players of
100 KB, two thirds writes, a burst of 5 s and an operation timeout of 2 s. Every history was verified. The measured capacity varied fivefold, and was mostly too low because the compilers were still working, so the percentages overstate the goodput.

| Before; after | `plain` | Java client | `resp`, whose path did not change |
|---|---|---|---|
| Lowest goodput, % | 99, 136, 97; **56**, 150, 116 | 205, 163, 123; 112, 203, 182 | 50, 131, 107; 20, 120, 50 |
| Operations/s in the burst | 4,228, 1,581, 2,797; 5,115, 3,240, 3,822 | 6,495, 1,973, 4,268; 6,225, 2,646, 3,759 | 2,200, 1,323, 2,477; 2,455, 2,323, 2,037 |
| Writes that succeeded | 4,619, 3,780, 2,975; 9,717, 8,047, 7,683 | 18,359, 4,935, 7,890; 8,387, 8,076, 9,970 | |
| Their median, ms | 1,596, 1,153, 1,353; 198, 221, 166 | 420, 458, 770; 161, 186, 151 | |
| Median read, ms | 138, 146, 132; **547**, 102, **204** | 5, 55, 30; 21, 7, 9 | |
| Failures from 2 s after the burst | 80, 0, 58; 0, 0, 0 | 4, 0, 0; 0, 0, 0 | 0, 0, 0; 5,703, 0, 42 |

So a plain client's writes gain, and its reads can lose. The Java client gains latency, and no goodput. **The run with 56% had 521,000 retries of refusals**, against 10,000 before. The likely cause is that the held calls exceeded
8 MiB, so they were refused early, and the client retried each without a budget. A smaller record for a held resend would raise that bound. The total collapse of the three shared cores did not occur here with either commit.

**Not covered.** The limit needs a busy event loop. If only the disk or the workers are saturated, the node's `WorkerQueues` shed the excess. A limit in the router would there
also hold the calls for cached players, which the node can still answer. A client that resends only reads gives no evidence. Ordered commands are bounded by their connections, and their backlog is in the client's pool.

## Trades on one participant key

A node keeps 32 waiters for a lock, and a router resent each refused one at least every 32 ms. An offered 400 trades/s completed 93, against a capacity of 430.

`PrepareQueues` lets two prepare commands for a key await their vote. The lock lasts for one more commit after a vote, so the next command is always on the node in time.

| Rejected, by reasoning | Why |
|---|---|
| A queue of refused prepare commands for each slot | A transaction would wait there with its other locks, out of reach of the node's rule against deadlocks. One overdue lock would also block the slot's other keys. |
| A permit until the transaction ends | Two transactions that wait for a group that is down would block the key |
| Permits for all keys, in order | Holding one while waiting for another couples unrelated keys |

In `ContendedParticipantTest`, 16 concurrent clients complete 474 simulated trades/s. Three times that load completes 475, or 472 with a resend every 200 ms, with one prepare command for each.
With more than 16 router loops on one key, the node refuses some again, but their number no longer grows with the backlog.
On three heavily shared cores, 1,000 offered trades/s completed about 110/s, and 16 concurrent clients 95/s before and 310/s after. The nodes refused 31 prepare commands in all, but the ratio to the capacity is unknown.
That run preceded a cheaper check of the waiting trades.

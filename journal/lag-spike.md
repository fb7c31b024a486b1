# Lag spike and overload

The release's figures are in [runs-of-0.1.0.md](runs-of-0.1.0.md). Each number here is from one run. The comparison
with the simple policy is in [read-placement.md](read-placement.md); it was not repeated with 2 million sessions.

## Latency under lag: missed

Placement works: no read reaches a primary, and 0.01% need a second hop. The p99 rises by 1.5 to 6.3 times at 100,000
operations/s, against a target of 1.5. At 20,000 operations/s and 1 s of receive lag it rose by 1.1 to 1.5 times. There is no
profile. Two suspects, from reading the code:

- Once the apply delay has elapsed, each commit releases a batch of about one write. Each batch costs a worker handoff,
  and `TailIndex.removeApplied` walks a hot key's whole version chain, which then holds 5 s of writes. Storage CPU rose by 11%.
- A move under lag took 5.9 s, and its freeze up to 30 ms.

## Five times the load: first attempts

The router's model had only reads. On real processes, with one group on one core, 15% of five times the capacity is more
writes than the primary can take, and nothing limited them except the router's table.

| Receive lag, 5 s spike | Read limit only | `QueueLimit` for reads and writes |
|---|---|---|
| Offered operations/s | 378,000 | 335,000 |
| Writes of the spike that succeeded, with retries | 0 | 75,182, after a median of 7.3 s |
| Writes that ended with an unknown outcome | 134,237 | 0 |
| Stale-epoch refusals, a sign of a failover | 332,424 | 0 |
| Longest write gap | 5 s | 5 s |
| Admitted reads, p50 and p99 | 58 and 218 ms | 205 and 1,255 ms |
| Goodput back after | more than 8 s | 4.9 s |

In the first run the spike followed another one, from which the group had not recovered, so the columns are not a clean
comparison. `QueueLimit` sets the limit to what the node answers within a delay, instead of shrinking it by a quarter per
window. An excess write waits in the router for half of its timeout and then gets `TRYAGAIN`. In the model, writes keep over
90% of the capacity. On real processes, none was acknowledged during the spike.

The likely cause, not confirmed: the only follower that can acknowledge also gets nearly all reads, and takes the log from
the same event loop. The limit starts unbounded, and a read that the router abandons stays in the node's queue and is
sent again: there were 1.8 second hops for each answered read. The next attempt should make the node refuse reads that have
queued too long, without executing them, and stop the router's resends to an overloaded group.

## Five times the load: a queue in the node

These runs used 10 cores of a busy machine. The pinned group's capacity measured 28,000 to 51,000 operations/s.

The run without any acknowledged write did not reproduce, so its cause is still unconfirmed. At 335,000 operations/s the
longest write gap was 364 ms, but the generator fell 1.9 s behind, and requests took 3.7 s, more than the router's
timeout: that run measured a queue in front of the routers. At 200,000 the generator kept up, and showed the opposite
defect. **Reads starved:** excess writes wait in the router and counted toward the group's limit for reads, so nearly every
read was refused.

Three changes were made together, and not measured separately:

- A group's reads have their own count in the router.
- `AdmissionQueue` dispatches 256 reads and 256 writes per event-loop iteration, and sheds a persistent queue. It counts
  requests instead of time, which needs no clock on the fast path. Refusing everything beyond the count was rejected
  without a trial, because a healthy node receives larger bursts.
- An `OVERLOADED` refusal lowers the router's read limit to 30 ms of the node's work.

| 200,000 offered for 5 s | Before, 3 runs | After, 4 runs | Busy-loop rule alone | Both (current) |
|---|---|---|---|---|
| Reads answered, thousands | 4, 9, 17 | 193, 234, 261, 279 | 85 | 236 |
| Writes acknowledged, thousands | 76, 90, 106 | 39, 41, 52, 47 | 85 | 38 |
| Read p50, ms | 178, 69, 192 | 22, 30, 74, 66 | 23 | 43 |
| Read p99, ms | 923, 839, 1,097 | 331, 429, 568, 380 | 432 | 360 |
| Longest write gap, ms | 487, 344, 350 | 424, 266, 295, 249 | 357 | 235 |
| Second hops, % | 76, 34, 26 | 4, 3, 3, 4 | 5 | 2 |
| Goodput back after, s | 0 | 0 | 1.2 | 1.1 |

The busy-loop rule is that of [fleet.md](fleet.md); the first two columns predate it, and the second also let the limit
grow by a quarter per window instead of a half. Writes halve, probably because the three members share a core that the
followers now use for reads; 7,700 writes/s still exceed 15% of that run's capacity. The primary committed only 5 to 30
batches a second during a spike, while a separate `fdatasync` probe showed no stall, so the remaining gaps are probably
scheduling on that core.

A closed loop of 8,000 operations on one unpinned group gave 269,000 operations/s before and 258,000 after, and with the
busy-loop rule 242,000 before and 261,000 after. Write p99 rose in both pairs, from 96 to 137 ms and from 122 to 149 ms.
During that loop's warm-up on cold JVMs, with retries off, neither build without the busy-loop rule failed a request; the
rule alone failed 2,944, and both together 5,106. More runs, alternating, did not confirm the rule as the cause:

| Failed requests in the first 10 s | The rule | Only for a node that leaves requests unanswered | No rule |
|---|---|---|---|
| 8 cores | 0, 29, 0 | 0, 0, 0 | |
| 5 cores | 0, 1,465, 0, 504 | 0, 0, 0, 2,898 | 360, 2,258, 7,031, 0 |
| 3 cores | 2,904 to 13,854 | 5,784 to 19,210 | |

Nearly every run with failures had a read p99 above 150 ms, where the ordinary limit sheds by design. The condition (commit
1be78fa) was removed again.

The simulator's load never fills a batch. With a batch of 1 and a queue of 8, 1,500 seeds passed.

## A single read must not be shed

A descheduled primary reports overload, and the router then failed a read at once, at 800 operations/s. It now sheds only when
it has 128 calls on the group, and otherwise holds the read.

## A lost follower

With the semi-synchronous follower killed and the other receiving 1 s late, at 1,000 operations/s, writes took 1.0 s at the
median and 2.1 s at p99, with no error after retries. A commit needs a second copy, so the delay is the lower bound.

## After the changes to applying

At 0fec00d the p99 ratios were 0.6 and 0.8 under apply lag, 3.3 and 3.4 under receive lag, and 0.8 and 1.2 under both with moves,
against 2.0, 1.9 and 6.3 for reads before. That is one run. Receive lag alone was slower than both lags together, which
suggests a disturbance of that phase rather than a cost of the lag; it was not profiled.

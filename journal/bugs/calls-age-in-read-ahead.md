# Calls ran seconds late behind the router's read-ahead

**Symptom.** Three multiplexed connections sent 450,000 calls/s for 8 s, beside 30 light clients, on a host at load 130 to 240. Hundreds of thousands of calls
succeeded more than 3 s after they were sent, although the request timeout is 1.5 s. The sockets' queues were mostly empty, so the calls waited in the router.

**Cause.** A starved router detects stalls, and then reads up to 64 MiB ahead to find a close. `SocketBacklog` gave the age of the input that was *read* last, not of
the call being parsed. The refusal that lets the router catch up also required unread input in the socket, which the read-ahead had emptied.

**Fix.** Queued input keeps the arrival time of its own read (`QueuedInputArrivals`), and more than 1 MiB of it counts as a backlog. The two changes were measured only together.

| Build | Slowest reply without deadlines | Successes within 1 s, of 3.3 to 3.6 million calls | Slowest reply with deadlines of 1 s |
|---|---|---|---|
| Before, five bursts | 4.9 to 6.2 s | 93,000 to 228,000 | 1.8 to 5.1 s in four bursts |
| After, three bursts | 1.45 to 1.53 s | 477,000 to 637,000 | 1.00 and 1.02 s |

The [earlier measurement](../router-credit.md#measurements) had not shown this, probably because its host was less busy.

**Tests.** `QueuedInputArrivalsTest`, and `MultiplexedOverloadTest.refusesCallsToCatchUpWithALargeBacklogThatItHasReadAhead`.

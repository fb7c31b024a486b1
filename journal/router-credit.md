# One rule for a router's memory: reserve first, then wait

**Problem.** A router counted memory after using it, in four counters and five windows, and refused what exceeded them. Stock clients got `TRYAGAIN`
without a fault, and one unread reply could keep other clients' reads refused. At three times the capacity, a `CALL` was answered after up to 15 s.

**Design.** Each connection has a `CreditAccount` with an allowance of 8 KiB, and one `CreditPool` grants the rest. `Priority` says how far each
purpose may fill the pool. Only the reservation without which a connection cannot progress waits in the pool: any other is repeated when one of the
connection's own commands completes. The oldest waiter may exceed the pool by one command, which excludes a deadlock of incomplete requests.

## Choices

Those without a figure were decided by reasoning, and only the chosen side was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A reply above its reservation | Reserve as its fragments arrive; without credit, discard it and ask again with the exact size | A limit in the request, above which the node returns only the size. That costs a second execution even when the pool has room, does not bound the replies of 0.2.0 nodes, and lets each resend of a slow read return the whole reply. Discarding wastes a transfer instead. |
| Order of waiters | The one that holds most, and the overdraft for the oldest | The one that holds least. A full pool then consists of beginnings of requests, and only the overdraft completes any. |
| Credit for a request | A quarter more than has arrived, and at least 128 KiB | The declared length: thirty headers would take the pool. |
| Allowance | 8 KiB | 16 KiB: for 10,000 connections, that is half of the smallest heap. |
| Fairness | By connection in the pool, and by flow in a group's share | By client. All unnamed connections of a host are one client, so one that does not read would stop the others. |
| TLS buffers | 30 KiB for each connection, in the gauge and the connection limit. It is an estimate: one record and a session. | Measuring them: BoringSSL keeps an incomplete record in native memory. |
| A pipeline above the limit | `TOOLARGE` for the rest, as before | A close, after which the client sends the same pipeline again |

A first version kept all waiters in one order. One slow reader of 64 MiB with the overdraft, and one more such read, would then have stopped every other reservation of an
empty pool. One such reply would also have filled its group's share. Reservations above 2 MiB now wait, and count, apart.

A request that leaves the dispatcher's table to wait for credit returns under another index. Its range of call IDs must start again, or it takes a late
reply to the request that had this index meanwhile.

Writes that wait for their group's share still hold their own bytes, so 100 saves of 250 KB for a paused group took all required credit of a 16 MiB pool. The other groups now
have a reserve of one sixteenth, for replies and, by the first key, for input. It opens only while another group's share is used up: otherwise beginnings of requests would fill it.
In one run, 500 saves of 500 KB for a paused group held 192 of 256 MiB. Such a save for the other group took 26 ms, and its read 10 ms.

## Why calls were late

From the code, not for lack of memory: beside light clients, a multiplexed connection parsed only 32 calls in each iteration of the event loop, read 16 MiB ahead, and
started a timeout at the parse. It now parses all that it reads. The queue then moves to the socket, so `SocketBacklog` bounds the age of the input, the timeout counts from there,
and calls are refused at once while that age exceeds a fifth of the timeout. Over 98% of the refusals at 450,000 calls/s are of this kind.

## Measurements

The machine was shared and busy, so differences below about a third are noise. Twelve server processes had 3 cores. Three connections sent 85% `GET` and 15% `SET` in an open loop, for 8 s each.

| Offered calls/s | Successes within 1 s, per second | Slowest reply |
|---|---|---|
| 100,000 | 100,000 and 100,000 | 0.4 s |
| 130,000 to 200,000 | 103,000 to 125,000 in four bursts | 1.51 s |
| 450,000 | 107,000 and 100,000 | 1.51 s |
| 450,000 with deadlines of 1 s | 107,000 | 1.10 s |
| 690,000 with deadlines of 1 s, which saturated the load generator | 89,000 | 2.16 s |

A cluster whose code is not compiled yet completed 3,000 of 100,000 calls/s in its first burst, and answered within 2.5 s.

One group and one router on 4 cores, with one cluster for each release, so these are not alternating runs:

| Load | 0.2.0 | With credit |
|---|---|---|
| `valkey-benchmark -c 50 -P 1000`, thousands of `SET`/s in three rounds | 32, 55, 63 | 36, 65, 58 |
| The same with `GET` | 144, 201, 155; p99 47 to 99 ms | 138, 150, 133; p99 206 to 260 ms |
| 1,000 connections that each save 300 KB | `TRYAGAIN` | 225/s without an error |
| Java client with 1,000 such saves in flight | 191/s | 160/s; a refused save is sent again |

The slower `GET` is unexplained. One run of `bench login-burst` kept 91% of its capacity.

## What it did not achieve

- **Less code.** The main sources grew by about 500 lines. Waiting, eviction and the age of input need more than refusing did.
- **A router within any `--memory`.** Reservations that can wait get their shares of a quarter of `--memory`, but the heap limit stays 320 MiB for the largest
  reply. With 1,000 connections that save and read 300 KB, a router of 512 MiB peaked at 498 MiB, and one of 256 MiB at 482 MiB.

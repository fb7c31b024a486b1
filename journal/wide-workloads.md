# Large requests

The release's figures are in [runs-of-0.1.0.md](runs-of-0.1.0.md). The first two changes below were not timed by
themselves.

## Legal requests killed nodes

A write's log entry holds its reply, so a request of 100 bytes could make an entry beyond the 128 MiB frame limit. One
`HGETALL` of 56 MiB killed a follower with a 320 MiB heap, and eight concurrent transactions with that reply killed one with 1.5 GiB.

| Change | Bounds |
|---|---|
| `CommandBudget` | One entry to 32 MiB, and the rows that a write examines to 64 MiB; beyond that, `TOOLARGE` |
| `SizeClass`, `WorkerQueues` | The large results that exist at once. A command that waits for its class pins no sequence |
| `Responder.reserveMemory` | The bytes of unanswered large requests |
| The router probes a node before it calls it silent | Copies of one slow read on all three members |

Afterwards, with 320 MiB heaps, no process died under 32 concurrent 56 MiB reads, 100 reads or 32 writes of 8 MiB, or an
`HSET` of 400,000 fields. The excess got `TRYAGAIN` or `TIMEOUT`. On that busy machine the `HSET` also ended in `TIMEOUT`,
before the node could answer `TOOLARGE`.

The row cache also remembers which rows are over 64 KiB, so that the event loop does not copy one out of RocksDB only to
find it too large.

## Pipelines on one key

Each command took a round trip to storage. The router now sends up to 32 waiting plain writes, or reads, as one `EXEC`.
1,000 `INCR` take 38 ms; one takes 1.7 ms. Reads and writes are not mixed, because a write's reply is logged. A batch that
gets `TOOLARGE` has changed nothing, and runs again one command at a time. `SESSION` writes came later; see [large-writes.md](large-writes.md).

A short `TXN` is batched too: 500 of them took 348-506 ms before and 18-20 ms after. One with `KEYVERSION` is not, because
the writes of a batch share a version, and it would report that version for a value that a later one replaces. With
several keys, a command can follow both the batch and another write that ended in `TIMEOUT`; it must not join the batch then.

## A closed connection at the size limits

`nodesSurviveConcurrentRequestsAtTheSizeLimits` sometimes failed: a router closed a connection in the middle of one of four
concurrent 56 MiB replies. Commit 55c1a7c let the test accept that, which weakened it, and was reverted. With clients that
pause 100 ms before each value, it happened in 6 of 6 rounds, and the router logged "it holds the most memory, and the
router's limit is reached" each time. So the cause was the eviction rule, not direct memory.

Eviction is gone. `MemoryBudget` admits a reply before it is buffered, and discards an incomplete request or a queued
transaction that does not fit.

| Option | Why not |
|---|---|
| `TRYAGAIN` for every reply that does not fit | False for a write, which has executed. It gets `TIMEOUT`, and writes have more room than reads |
| Stop reading large requests at the limit | Every connection can hold half of a request, and none completes |
| At the limit, close a client that has not read for 1 s | A client with a long collection pause would be closed for the memory of others |
| One limit for all sizes | One slow reader of large values would make small reads fail |

Three more faults were found in that code. A connection's reported memory stayed high after its output had drained, until its
next event. A client with less than 1 MiB unread was never timed out. A discarded `WATCH` let the next `EXEC` run unguarded.
The cost of the new rule: a client that reads just enough to avoid the 10 s timeout keeps its share, and other large reads get
`TRYAGAIN` meanwhile. `LargePlayerTest` then passed 64 of 64 runs on 4 cores of a machine with a load average of 26 to 195.

## Large requests beside small ones

The cases of `bench wide` on an 8-core virtual machine, with one group and 5,000 small operations/s. Each build ran three
times, alternately, for 4 s after a warm-up of each case. The table has the range of the small operations' p99 in
milliseconds. The host was shared: without any large request, that p99 was 0.9-5.2 for reads and 2.1-9.3 for writes.

| Case | Before | Writes on a worker | Client fragments and thread | Fragments between processes |
|---|---|---|---|---|
| `TXN`, RESP: reads | 11-16 | 2.4-3.1 | | 2.1-4.7 |
| `TXN`, RESP: writes | 38-44 | 6.1-7.6 | | 6.1-11 |
| `TXN`, Java: writes | 42-45 | 7.5-20 | | 10-16 |
| `TXN`, RESP: its own median | 45-46 | 93-103 | | 94-106 |
| `GET`, RESP: reads | 1.7-4.1 | | 1.3-2.9 | 0.9-2.5 |
| `GET`, Java: reads | 5.0-5.3 | | 1.9-3.5 | 1.0-2.3 |
| `SET`, RESP: writes | 11-13 | | 6.3-9.2 | 7.4-12 |
| `SET`, Java: writes | 14-23 | | 5.9-11 | 7.0-11 |

Each column includes the earlier ones, so the gain of `SET` through RESP belongs to the worker.

**Writes on a worker.** The execution was not the only cost: every member also indexed the 10,000 rows in its tail index
on its event loop. So a large write's sorted changes are now searched in place. Holding only the player instead of the shard
was rejected by reasoning: the result contains the write's sequence, in key versions, object IDs and the request record, and
any other write of the shard takes that sequence. The write runs twice, first to fetch its rows without holding the shard, which
doubled its own latency. A hash table for the fetched rows, and ordering a repeated key once in the router, brought it to
71-81 ms; those runs also include other changes. Skipping the first run would put disk reads into the shard's wait.

About a quarter of the simulator's writes take this path, in 1,360 of 2,000 seeds. The first threshold sent it 78% of them, which
left too few for the ordinary path. The mutants `LogStaleWorkerResult` and `IgnoreLargeTailWrites` fail at seeds 178 and 2.

**The Java client.** A separate connection cannot help a `GET`, because the client does not know that the reply is large.
Refusing it and reading again on the other connection would run every first read of a large player twice. So the router
sends it in fragments. The first version copied each fragment twice on the heap. On a router with the serial collector, the small
reads' p99 was then 4.3-26 ms in four phases, and 1.3-4.7 ms without the copies; the host was quieter during the latter.

**Fragments between processes.** In a profile, receiving large frames spent most of its time in page faults, on a direct buffer
that doubled. Fragments come from the buffer pool. The gain shows for `GET` only, and is within the noise for the other
cases. The first version killed all three nodes of a group with 320 MiB heaps: each of four router connections kept a 56 MiB
reply on the heap until its last fragment. An event loop now retains at most 24 MiB, and copies further messages out at once.

**A misleading first measurement.** With default memory, small reads had a p99 of 50 to 270 ms beside 4 MB values, and the
generator itself was up to 154 ms late. That ended when all heaps were committed at startup and the router had enough memory for
ZGC. The two were changed together. The router's log showed a full collection of 38 ms in one run with the serial collector.

The work on the gaps that these changes left is in [large-writes.md](large-writes.md).

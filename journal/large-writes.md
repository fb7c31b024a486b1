# Large writes beside small requests

This continues [wide-workloads.md](wide-workloads.md). The release's figures are in [runs-of-0.1.0.md](runs-of-0.1.0.md).
All times are milliseconds, on an 8-core virtual machine with one group, one router and 5,000 small operations/s.

## The control had to move into each case

The host was shared. Without any large request, the small writes' p99 was between 1.5 and 13, and it changed within a run by
more than a case added. `bench wide` now alternates each second of a case with a second without it. Below, "5.2 (3.3)" is a
p99 and that of its control. Flushes and collections that a case causes can fall into its control, so the phase `alone` remains.

## Result

Three alternating runs of 4 s for each case. The host was quiet in the third pair, and noisy for the new build in the other two.

| Small writes beside | Before | After |
|---|---|---|
| `SET` of 4 MB, RESP | 33 (3.4), 22 (1.2), 23 (1.8) | 7.1 (4.2), 6.7 (5.0), 1.8 (1.3) |
| `SET` of 4 MB, Java | 27 (2.9), 20 (1.4), 23 (1.9) | 6.4 (6.6), 5.7 (5.0), 1.7 (1.2) |
| `TXN` of 10,000 steps, RESP | 6.7 (2.3), 4.0 (1.1), 5.8 (2.0) | 4.9 (3.5), 2.8 (1.4), 1.9 (1.3) |
| `TXN` of 10,000 steps, Java | 9.5 (2.4), 7.7 (1.3), 9.2 (2.2) | 5.0 (4.7), 2.8 (2.7), 1.9 (1.2) |
| The same, small reads | 6.1 (0.9), 4.2 (0.5), 6.4 (1.0) | 2.8 (2.6), 1.3 (1.2), 0.9 (0.5) |

The first run of the old build on this machine had 10-13 beside `SET`. Why the later ones had 20-33 was not found.

**The floor.** A script wrote and synced 4 KiB 750 times a second, beside three unrelated processes that each wrote and synced
4 MiB five times a second on the same disk. In four runs, its p99 was 4.8-6.8 when they wrote the 4 MiB at once, against 0.5-1.3 without
them. When they wrote 128 KiB each millisecond, it was 0.1-0.4 above the control. A small write can wait for two syncs.

## A long value: chunks as rows, not as log fragments

| Option | Verdict |
|---|---|
| Fragment entries of the finished payload | Not built. The payload holds the write's sequence, so the shard would wait for the whole transfer |
| Fragment entries of the argument, and a final entry that refers to them | Not built. The replay index, snapshots, pinned log and change stream must all keep or expand the fragments, and each member still applies 4 MB at once |
| Chunk rows in ordinary writes of the shard | Chosen. The log, recovery and moves did not change. It needs a list of unused chunks, and a list of chunked fields in a hash's head |
| Chunks of 68 KiB instead of 128 KiB | The p99 was 1.3-4.2 above its control, against 1.8-4.2, in two runs each. The `SET` took 80-92 instead of 49-54. Not kept |
| Waiting for each chunk's commit instead of 1 ms | Not built. With commits of 20 ms, 8 MiB would take most of the request timeout |

By itself, staging gave 5.4-6.3 in one run whose phase `alone` had 4.2. Later runs gave 5-20, which led to the page faults below.

It costs the large write. A `SET` of 4 MB takes 44-53 instead of 17-38. Four connections that only send those wrote 164 MB/s instead of
216; with 300 KB values, eight wrote 162 instead of 131. After those 6.5 GB of overwrites, each member's stores had 460-490 MB for 224 MB of
live values, against 340-350 MB after 7.8 GB. These are single runs.

## Page faults in the buffer pool

A profile showed 5 ms for each 4 MB entry on the primary's event loop in the allocation of direct buffers, and with staging still 2 ms for
each request, in page faults. The likely cause is that Netty's pool frees a chunk when it becomes empty.

| Change | Before | After |
|---|---|---|
| The first 9 MiB of a message's fragments are received on the heap. Small writes beside `SET`, two runs for each client | 7.9-16 (3.6-6.7) | 5.2-7.1 (3.2-3.9) |
| A large batch of the log is sent a few fragments in each iteration. Slowest small read and write beside an `HSET` of 30,000 fields | 30 and 30 | 8.4 and 19 |

## A long transaction

The wrong guess was that the entry's sync mattered: it has an estimated 350 KB. These are the profiled times for one transaction. The changes were
timed only together, so this is the evidence for each by itself.

| Step | Before | Change |
|---|---|---|
| The shard waits for the execution | 33 | 1.8, by reusing the trial run |
| The router checks the steps, and encodes them | 3.5 and 2.1 | On a worker |
| The router parses RESP | 2.4 | At most 128 KiB in one iteration |
| The primary decodes the request | 2.9 | On a worker |
| The primary updates its row cache | 6 | 2, in slices of 512 rows. The changes are copied in key order, so they are adjacent in memory |
| A follower updates its row cache | 2.3 | In slices |

**Reusing the trial run.** The earlier entry rejected this because the result contains the write's sequence. It is in only four places. Key
versions and last deletions are patched. The request record is created afterwards. Object IDs only have to be unique: a trial run uses indexes
that no ordinary write reaches, and one row keeps two trial runs at one sequence apart. Every write to a key changes its head, so comparing
the examined heads validates all field rows. A write that conflicts, scans keys or reports its own version executes again, as before.
The transaction's own median fell from 61-94 to 36-62.

## Other changes

"Slowest" is the median, over seven large requests, of the slowest small request beside each.

| Change | Figure | Before | After |
|---|---|---|---|
| A message above 24 MiB stays in fragments if it fits a sixteenth of the heap. Workers decode it and convert it to RESP2. Timed together | Slowest read beside a 32 MB `HGETALL` | 61-67 | 2.2-4.1 |
| A hash field's value is staged too | Slowest write beside an `HSET` of 4 MB | 21 | 2.8-4.0 |
| A long `MULTI` is queued in slices and built on a worker | Slowest read beside 9,000 `SET` | 7.0-8.8; 3.9 and 12 in the first build | 3.7-5.3 |
| A request overtakes the backlog of other shards | Write p99 beside 1,000 concurrent `INCR` of one key | 8.5, 11, 9.6 | 5.3, 8.6, 5.8 |
| Pipelined `SESSION` writes share an entry | 500 on one key | 479 | 24-25 |
| Background threads at nice 19; not kept | Write p99 beside `SET` | | 6.6 (4.7), 9.5 (5.7): no gain |

One limit of retained heap that grew with the heap was tried first. A test showed that it also delayed the backpressure on replies of 1 MiB.

A batch of session writes has a request ID of its own and is all-or-nothing about the IDs inside it. Without the outer ID, a resend would
find the inner records and fall back to single writes, and one of those could get `TRYAGAIN` after it had been applied.

`RowPredictions` now shares the parser's step function and the head key function. It still hashes a key that the execution hashes again.

A new test found that Netty 4.2.21 removes a half-closed socket from epoll and then fails to change its events. A client that half-closed lost replies. The router
no longer resumes reading then, and 4.2.22 fixes the blocked write; see [library-assumptions.md](library-assumptions.md).

## Simulator

The workload now stores saved games of up to 3 KB in a string and a hash field, and pipelines session writes. 902 of 1,500 seeds staged
chunks. After the faults, no store may list an unused staged value. Ten new mutants cover staging, reuse and batches; the last to fail needs
417 seeds. Reuse by two trial runs at one sequence has a unit test and no mutant.

## Remaining gaps, worst first

| Gap | Possible fix, not tried |
|---|---|
| A write of many small values is one entry. 30,000 fields of 100 bytes delay a small write by up to 20 | Stage the rows of a new hash under its object ID. Updates in place would need log fragments |
| One of three final runs had a write p99 of 27 (2.4) beside `GET` of 4 MB. The cause is unknown | Check whether the flush of the values that the case has just written delays the log |
| A burst of small writes from the same client delays its other writes | Share the client's and the router's queues by shard too |
| Alternating pipelined reads and writes on one key take a round trip each | Batch them with a reply that is logged only in part |
| A hash lists about 100 chunked fields at most. Further long values are staged in vain, and logged whole | A row for each reference |
| With a heap below 16 times a reply of more than 24 MiB, that reply is sent whole | Move it to direct memory on a worker |

## A budget of bytes

The window admitted two steps at a time, and only while less than 256 KiB was uncommitted. A save of 40 to 500 KB is one to six steps, so beside steady small writes a group took 200
to 400 saves a second, with idle cores. A burst of 300 a second on six cores, with single runs of `tools/measure.py save-burst --quick -- --save-rate 300`:

| | 0.1.0, without a window | 0.4.0 | A budget of bytes |
|---|---|---|---|
| p99 of the saves, ms | 24 | 2,410 | 48 |
| p99 of small requests over that before the burst | 2.3 | | 3 |

The budget covers the running steps and the uncommitted entries. It is 512 KiB, and each waiting write adds 128 KiB, up to 2 MiB. With a commit of `base + bytes / bandwidth`, the first value
about doubles the latency and gives half of the bandwidth, and the second gives four fifths. A burst and an unpaced job look alike, and failing saves are worse than slower purchases, so both get the larger budget.
The cores were saturated in these runs, which is why no build met the goal of 2 for the small requests.

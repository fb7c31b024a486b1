# Why 0.4.0 was slower than 0.1.0, and why `bench` hid it

## Problem

An independent generator found 0.4.0 (2ed8c182) slower than 0.1.0 (9a8acca) on seven kinds of load, while `bench` had reported gains for each release.
That generator was not available, so the first task was to build loads that show each of its results.

## What `bench` had made easy

| `bench` | Other programs | Now |
|---|---|---|
| A hot shard's players had logged in, and their skew was 0.99 | Writes go almost evenly to uncached players | `--cold-start --zipf 0.2`; such players also trade |
| JSON items of 166 bytes, which compress 4.8 times | Random bytes of any size | `--item-size` |
| Saves of one size, at a steady rate | Bursts of 40 to 500 KB | `save-burst`, and a range in `--value-size` |
| Only UUIDv7 request IDs | Payments have permanent ones | `--permanent-id-share` |
| The release's own client, which paces bulk reads and retries | A client that is written from the protocol's page | `--driver plain` |
| Its jar did not link with the libraries of 0.1.0 and 0.2.0, so new loads ran only on recent releases | | `tools/measure.py` runs one workload on every release |

The driver mattered most, and was found last. With the Java client, a paused primary left a gap between reads of 18 ms on 0.1.0 and 20 ms on 0.4.0. The
first guess, that waiting writes fill a limit which reads share, had no support in the router's code. But a generator that speaks to both releases
must use `MULTIPLEX` without options, and with that the gaps were 19 and 923 ms.

Running the new client against old servers failed, because a router of 0.1.0 refuses its options. Each release therefore keeps its client and its
administrative protocol, and gets only the new `bench` jar.

## The releases on an idle machine

`tools/measure.py TEST -- --move-count 1 --move-timeout 25s`, with the plain driver, on an idle 32-core machine with one disk. The hot shard takes 8,000 writes/s and
4,000 reads/s. **Each cell is one run**, and every history passed `verify`. The first two columns alternated on one machine. Commit 09213047 ran on another of
the same kind; it has page directories, pipelined commits, the byte budget of large writes and separate threads for bulk reads. `cached-move`,
`paused-move`, `cold-batch-job` and `cold-cost` had 16 cores each, beside another of them.

| Test and figure | Independent: 0.1.0; 0.4.0 | 9a8acca | 2ed8c182 | 09213047 |
|---|---|---|---|---|
| `cold-move`: slowest write of the move, ms | 22 to 61; 1,227 or failures | 868¹ | 15,001 | 71 |
| Failed operations | 0; 14,893 to 71,102 | 0 | 55,300 | 0 |
| Slowest write of the controls on the source; on the target, ms | | 21; ¹ | 9,904; 13,627 | 14; 29 |
| Without a move: CPU for each operation, µs | 1.1 to 1.9 times | 490 | 837 | 647 |
| Without a move: disk reads for each operation, KB | 2 to 3.5 times | 5.1 | 16.0 | 7.5 |
| `cached-move`: slowest write, ms | 17 to 30; 21 to 72 | 23 | 77 | 52 |
| CPU for each operation, µs | | 284 | 398 | 374 |
| `4kb-move`: outcome; slowest write, ms | Completes; aborts | Completes; 8,205 | Fails; 99 | Not run |
| CPU for each operation, µs | | 381 | 659 | Not run |
| `save-burst` at 400 saves/s: p99 of saves, ms | 132 to 452; over 7,000 | 14 | 32 | Not run |
| At 800 saves/s: p99 of saves; of small reads, ms | | 34; 4.0 | Not run | 195; 36 |
| `cold-batch-job`: p99 of small reads; writes, ms | 17 to 21; 54 to 101 | 11; 14 | 51; 32 | 46; 34 |
| `paused-move`: longest gap between reads, ms | 8; 861 to 877 | 7.9 | 1,361 | Not run |
| `cold-cost`: CPU, µs; disk reads, KB | | 453; 3.9 | 637; 7.1 | 561; 6.3 |
| Read p99; login p50, ms | | 2.2; 3.2 | 5.6; 2.8 | 5.0; 3.7 |

¹ The move had not ended after 25 s. So this load is harder for 0.1.0 than the independent one was, as is `4kb-move`.

400 saves/s were too few for that machine. The burst's result came from six cores of a busy one, where each column is one run of `--quick`:

| Test and figure | 0.1.0 | 0.2.0 | 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| `save-burst`, 300 saves/s: p99 of saves; of later saves, ms | 24; 14 | 10,560; 6,504² | 3,197; 1,087 | 2,411; 753 |
| `cold-cost`, 2,000 operations/s: CPU, µs | 708 | 1,748² | 1,267 | 1,299 |
| `cold-batch-job`: p99 of small reads, ms | 34 | 151² | 73 | 95 |
| `paused-move`: longest gap between reads, ms | 19 | 17² | 51² | 923 |
| `cold-overload`: capacity, operations/s³ | 18,200 | | | 5,800 |

² At another time, when the machine may have been busier. ³ With the Java client.

## Causes

The commits were found by reading the code of each profiled mechanism, and checked against the releases above. No commit was measured by itself.

| Result | Commit and release | Mechanism | State |
|---|---|---|---|
| Uncached moves, CPU time, disk reads | 4b523c1b, 0.2.0 | A hash became pages of 16 KiB, so a write of 200 bytes read and decoded whole pages. 0.4.0 is overloaded at this rate even without a move. | Page directories removed the overload |
| Saves | 604a553a, 0.2.0 | `LargeWriteWindow` ran two steps at a time, and only one in 10 ms while two chunks were uncommitted. A save is one step, plus one for each chunk. Saves waited for 640 ms at the median, while the servers used no more CPU than 0.1.0. | A budget of bytes: p99 48 ms instead of 2,411 at 300 saves/s |
| The gap between reads | 8ab9a196, 0.4.0 | Every read of a connection without `TRANSACTIONS` and `ENTRIES` is fresh, so it waits for the primary or for its successor. | Open; P7 needs it |
| The batch job | 4b523c1b, 0.2.0 | The followers' loops saturate: 30% caches the job's pages, 17% answers cached logins, and 22% encodes and sends replies. A fresh read waits for several iterations of such a loop. | Open. Separate threads for bulk reads hardly helped on the idle machine |
| A constant 0.2 cores | d2604c86 and 8e4612d3, among others | The coordinators use 0.28 cores instead of 0.07, or 33 µs more for each operation of one group at 6,400/s. | Open |
| Cached moves; writes of 4 KB | Not isolated | In 09213047, the p99 of `cached-move` is 32 to 37 ms in every phase of the move, and 10 ms in its control. | Open |

## What stands in the way

- **Reads of a plain client need the primary.** Such a client cannot learn that a trade has made its entry for another shard insufficient, so no follower can answer it alone.
  Besides the gap, that costs an exchange for each batch of reads: on six cores, the median read took 3.1 ms instead of 0.8 in `paused-move`. A faster failover only shortens the gap.
  Asking both followers looked like a remedy, because a commit includes one of them. It is unsafe, since a follower can be replaced within a term.
- **A job's reads use the followers' loops.** The next step is not to cache the reads of a flow that has a backlog, and to pace bulk flows by the loop's utilization.
- **The coordinators' idle time has no single source.** It is spread over about 15 threads that poll. The largest parts are the probes between coordinators (0.03 cores) and the ZooKeeper
  requests of the write witnesses (about 0.07). It does not grow with the fleet, so it was left alone.

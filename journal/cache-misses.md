# What a cache miss costs

## Problem

A shard of real players that exceed the cache collapsed at 8,000 writes/s, where 0.1.0 did not. `tools/measure.py cold-shard --quick`
reproduces it: nodes of 768 MiB with a record cache of 48 MiB, 2.1 GB of players, Zipf skew 0.8, and resends after 100 to 500 ms.
0.2.0 failed about 200,000 operations in each of three runs, and fell behind before the move began.

A profile of 0.2.0 with eight times as many active players as fit showed 73% of the nodes' CPU time in the read lane:

- A write that missed loaded 67 KB on average, for two pages of 12 KB.
- The worker executed the whole command from the store, so it also read the rows that were cached.
- Each miss of a head scanned all heads of its hash tag, for 20% of the CPU time.
- Pages displaced the small heads, so 48% of the reads and 78% of the writes missed.
- A table block of 16 KiB held six compressed pages, and a miss used one.
- Each worker command looked the JVM's thread bean up again, for 2.4%.

## Roofline

A page has 12 KB, or 2.6 KB compressed. From the profiles, decoding one takes about 25 µs and a miss 125 to 200 µs, of which
RocksDB's lookup is over half. A preload of a compressed player costs about five misses. The game's mix uses 0.75 pages for each operation.

A session has only about 200 operations on 28 pages, spread over three members. So even an infinite cache misses on 15% of the
operations unless it preloads. At eight times the cache, half of the players fit compressed, and the model below misses on 23%.
That is a floor of about 50 µs and 2.9 KB for each operation, above its other costs, for any policy that was tried. 0.1.0 misses
more often, but reads one field and decodes nothing. **Half of its CPU time is therefore out of reach with these pages.**

## Design

| Part | Rule |
|---|---|
| Miss | The worker gets copies of the rows that the event loop had found, and looks the others up singly. Followers read nothing to apply a write. |
| Unit | Still a row, but a page can be cached as its stored value. An append concatenates; a lookup decodes. |
| Priority | A decaying count of the row's hits, or its share of its hash tag's uses. A first use counts 1/1024, and ages nobody. |
| Eviction | The ring drops what is below the lower quartile, which 256 samples estimate. No feedback loop has to converge. |
| Preload | From the third use, and above the quartile by a factor that grows with the refault share: the uses whose hash tag had lost a row. |
| Form | Decoded while almost nothing refaults, and otherwise only at 32 times the quartile. |
| Blocks | 4 KiB, with one page each. Existing files keep their blocks until they are compacted. |

## Each change by itself

Single runs of `bench active-set` at 8x on four busy cores, with nodes of 1 GiB and 100 MiB of page cache. The same build's CPU
time varied by 40% there, so trust the bytes.

| Build | CPU, µs | Bytes read for each operation |
|---|---|---|
| 0.1.0 | 110, 154 | 2,570, 2,613 |
| 0.2.0 | 325, 371, 250 | 8,232, 8,403, 5,247 |
| Row-sized misses and compressed pages; preloads at twice the threshold | 246 | 6,438 |
| And preloads at eight times the threshold, no recompression, blocks of 4 KiB | 164 | 1,813 |
| And the refault share | 156 | 1,762 |

On an otherwise idle host, with all tables in the page cache, three runs each:

| Variant at 8x | CPU, µs | Kept |
|---|---|---|
| Blocks of 16 KiB | 135, 140, 136 | No |
| Blocks of 4 KiB | 134, 117, 133 | Yes |
| And pinned level-0 indexes and a memtable filter | 128, 132, 124 | No: within the noise, and the filter takes 2% of a memtable's limit in each store |

A model drove the real cache classes with the benchmark's traffic and the costs above, to separate the policy's rules. Its figures are the
cache's µs for each operation, and in parentheses the share of operations that miss:

| Policy | 0.5x | 4x | 8x | Hot shard with a long tail |
|---|---|---|---|---|
| Never preload | 31 (15%) | 40 (15%) | 51 (25%) | 98 (45%) |
| Preload at twice the threshold | 34 (4%) | 54 (10%) | 98 (30%) | 133 (47%) |
| At eight times | 31 (6%) | 40 (14%) | 51 (24%) | 99 (45%) |
| By the refault share | 27 (3.5%) | 43 (10%) | 50 (23%) | 103 (46%) |
| And decoded below 0.05% of refaults (chosen) | 25 (3.6%) | 44 (10%) | 50 (23%) | 103 (46%) |

## Comparison with the releases

Three alternating runs on a host with 32 cores. Two or three clusters ran at once, on separate cores and one disk.

`tools/measure.py cold-shard --quick -- --warm-up 12s --duration 6s`, with verified histories, before duplicates joined their originals:

| | 0.1.0 | 0.2.0 | This design |
|---|---|---|---|
| Failed operations | 0, 0, 0 | 199,587, 207,541, 198,941 | 0, 0, 0 |
| Ordinary load: CPU of an operation, µs | 466, 437, 424 | 564, 614, 598 | 412, 419, 430 |
| There, bytes read | 3,694, 2,610, 2,678 | 4,410, 4,552, 4,643 | 1,281, 1,325, 1,339 |
| 8,000 writes/s: CPU, µs | 360, 388, 362 | 1,016, 1,100, 1,107 | 428, 411, 442 |
| Slowest write of the move, ms | 80, 68, 83 | 10,650, 9,945, 5,476 | 156, 179, 210 |
| The same in the next 3 s | 18, 65, 65 | 11,158, 11,919, 11,649 | **2,894, 4,123, 4,018** |

On a host that withheld CPU time, with 1.4 GB and half the warm-up, this design failed 130,337, 0 and 47,617 operations. 0.1.0 was not run there.

`tools/measure.py active-set --node-memory-mib 1024 -- --players 4000 --warm-up 10s --duration 7s --phase 8x,0.5x --no-verify`, in µs for each operation:

| | 0.1.0 | 0.2.0 | This design, before the last row of the model's table |
|---|---|---|---|
| 0.5x | 80, 79, 77 | 88, 74, 69 | 104, 100, 108 |
| 8x | 103, 121, 113 | 283, 262, 244 | 134, 117, 133 |

Both points miss their goals. Caching all pages decoded while nothing refaults is meant to remove the loss at 0.5x, but only the model has measured it.

## Wrong guesses

- **That preloading saves CPU time.** It only breaks even. Its gain is latency, and warm followers.
- **That a priority alone shows spare capacity.** Players who have left keep a high count for a while, so a primary with half of its cache
  idle missed on 29% of its writes. Whether evicted players return is the missing evidence.
- **That a cold decoded page should be compressed again.** That took 7% of the CPU time, mostly for players who had left. The commit
  "Read only the missing rows, and cache pages compressed" has this design.
- **That more read threads or more running commands would help a move.** 24 threads, 256 commands, and no preloads each left the slowest
  write at seconds.
- An experiment that sent a slot's reads to one follower measured nothing, because the preference for the router's zone overrode it.

## What remains

With a long tail at 8,000 writes/s, **the primary's event loop is 80% busy**, and 98% in the first seconds of a new primary, whose code is
still being compiled. Writes then queue for seconds, and on a host that loses CPU time to others they fail. The loop's profile is flat:

| Part of the loop | Share |
|---|---|
| Decoding pages, including 3% for the worker's copies | 18% |
| The rest of the first execution, which 55% of the writes repeat on a worker | 17% |
| Validating and logging the worker's result | 8% |
| Caching its rows | 5% |
| Applying | 10% |

[request-path.md](request-path.md) continues this. The plan was to keep a cold write off the loop: give the worker the stored values of the hash tag's cached rows without executing
first, or let workers read the cache.

## Warming the target of a move

| Change | Slowest write of `cold-shard --quick -- --warm-up 12s --duration 5s`, ms |
|---|---|
| None, with `--duration 4s` | 143 in one run; seconds in the three above |
| The switch waits until the preload is short or has read the cache's capacity, instead of for 10 s | 2,589 in one run. It is kept because a large cache needs more than 10 s, but it is not the fix |
| And the target's primary executes, without logging it, one transaction on the keys of each imported batch, 15,000 at most. Reads are submitted once for each event batch | 91; then 79, 126 and 55, alternating with 0.2.0 |

The last two changes were not separated, and that build also has the cheaper refusals. The goal of 100 ms is missed in one run of three. An operation at 8,000 writes/s
took 478 to 483 µs in those runs, which a probe sampled each second, against 412 in the first row's run without that sampling. The sweep of the active set was not repeated.

`ActivePlayerTest` and `CacheWarmingTest` warm a player with three writes, the minimum for a preload. The single write of 0.2.0 would contradict the rule that a first use loads only its rows.

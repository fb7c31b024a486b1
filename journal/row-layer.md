# The row layer for players of 300 KB

## Problem

With a row for each field, a login was thousands of iterator steps, deleted items stayed as tombstones, and the row cache was capped at 2 GiB.
On a shard of real players, 95% of writes needed a worker thread. docs/internals/rows.md describes the result.

## Decisions

These alternatives were compared on paper, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where deltas are folded | By each member, from its cached record, outside the log | Logged folds would more than double a purchase's entry. Folding on the apply thread would make it read |
| Finding a field's page | A trie that splits the page that is full | Linear hashing has a constant head, but copying a hash with `HSCAN` inserts in hash order and makes pages of megabytes |
| Order of pages | Their own table, by creation sequence | One range for each player would make `SCAN` and the compaction of profiles pass over all pages |
| Field directory | Built when a row is loaded | Stored, it is 4 incompressible bytes for an item that compresses to 35 |
| A write that misses | Executes on a worker thread, is validated against the tail, and gets its sequence patched in | Loading and executing again makes three executions, and large writes need this path anyway |
| Reads on worker threads | A shared snapshot and the tail | Appends are not idempotent, so a reader must know the store's exact sequence |
| Cache memory | A ring that appends active entries again | Filling holes copies nothing, but wastes an estimated 7 to 14% |
| Conversion | Key by key, while serving | A stop would take most of an hour on a full node |
| Expiring request records | A key with 64 bits of hash, and half of the digest | Shortening only the tag's hash makes one ID that is sent to all 40 million players collide about ten times |

## Measurements

One 8-core VM runs a group, its router and the generator (`tools/measure.py rows --quick`, nodes of 2 or 3 GiB, 1.8 to 5 GB of players, phases of 15 to
20 s). The data is far below eight times the memory, which favors 9a8acca, and the phases are too short for steady compaction. Each pair ran on one VM.
Equal builds differ by 10% or more, so single changes below that are not resolved. The builds of the five pairs differ by the changes in the next table.

| 9a8acca to this layer | Pairs | Goal |
|---|---|---|
| Operations per core-second | 7,880 to 9,660; 8,600 to 11,630; 9,580 to 10,400; 11,050 to 14,060; 9,260 to 10,070 | 2.5x: missed |
| Purchases/s | 1.30x; 1.28x; 1.45x; 1.35x; 1.21x | 2x: missed |
| Bytes written for each operation | 1.9x; 1.8x; 3.4x; 0.5x; 1.1x | 1.5x: not shown |
| Bulk load, MB/s | 50 to 63; 46 to 77; 56 to 69; 56 to 68; 42 to 67 | |
| CPU of a cold login, ms | 6.9 to 4.0; 7.1 to 3.4 | 2: missed |
| Cached login p99, ms | 24 to 36; 78 to 22 | |
| Cold login p99, ms | 37 to 30; 38 to 25 | |
| Tables, as a share of the data | 52% to 28% and 27% | 33%: met |
| 1 KB players: purchases/s | 1.35x; 1.31x; 1.31x; 1.29x | 1.6x: missed |
| 1 KB players, 15% writes: per core-second | 1.20x; 0.99x | 1.4x: missed |

A read after heavy churn takes 1.01 times as long as the control, and one `SCAN` lists a player. After `kill -9` of a whole cluster with 700 MB of log, it was
ready in 8.3 s, against 16.1 s. Converting 0.9 GB of inventories took 30 s on an otherwise idle group, and the stores never exceeded their former size.
Purchases on 3,900 cold players had no error while three members shared 9,000 IOPS, but 218 attempts timed out and were retried.

| Change | Effect by itself |
|---|---|
| Huge pages, with eviction by the hash tag's last use | 1 KB purchases +9%; real players at 3 GiB -1% |
| Prefetching a batch's records | Real players +9% per core-second; one run of 1 KB purchases was 28% slower on a noisy VM |
| No whole-player loads once the active players do not fit (768 MiB nodes) | From 0.37 to 0.60 times 9a8acca per core-second |
| Sealing the tail's segment at each store batch | +6% |
| `-XX:MaxTenuringThreshold=2` | No change in the collector's CPU time; removed |
| Store batches of 600 instead of 200 ms | Real players 12% below the final build, purchases equal; removed |
| An eviction window that shrinks with the work ratio | A batch job evicted an active player in `ActivePlayerTest`; removed |

## Wrong guesses, and what remains

- I expected a session to cost one load. It costs three, because every member caches the player. Loads take 28% of the storage nodes' CPU at saturation:
  a third of that is Zstandard, 15% the scan of the heads, and 12% `malloc`.
- I expected a cached purchase to take a few microseconds. It takes 19 µs of the primary's loop with 1 KB players and 35 with real ones, on these VMs. The
  profile is flat, and much of it is waiting for memory. Applying it costs each member's store thread another 12 µs.
- The collector takes 15%. Logins cause several young collections a second, and each copies the tail, which has about 25 objects for each write. A tail
  that indexed the log's payloads in place would avoid that.
- The ring's copying is 15% of the event loop when the active players fill three quarters of the cache.
- A node whose active players do not fit is slower than 9a8acca: a miss decompresses a page of 12 KB instead of reading one field.
  With 768 MiB nodes, `tools/measure.py moves --quick` served only about half of its 8,000 writes/s on one 8-core VM, even without a move.
- With 2 GiB nodes on that VM, the control's write p99 was 9 ms, but the move throttled the shard during its catch-up, and 1,220 writes failed after 10 s. This
  is one run. The target's preloading probably competed with its import for the shared cores; that was not profiled.

# A write to a large hash that reads no page

## Problem

A purchase of an uncached 300 KB player read and decoded two pages of 12 KB to change 200 bytes, because `HSET` and `HDEL` reply whether the field existed, and
`HINCRBY` needs its value. A move of such a shard at 8,000 writes/s failed writes, where 0.1.0, with a row for each field, did not. [row-layer.md](row-layer.md) had compared the
layouts only on paper.

The limit is a write that touches only its head and its own bytes: about 30 µs in the measurement below, which is what a cached player costs.

## Layouts

| Name | Design |
|---|---|
| Pages | 0.4.0 |
| Directory | Each page has a summary of about 3.5 bytes for each field: its sorted, front-coded names, their rounded sizes, and the values of counters. A row holds 32 summaries. Pages stay complete, so reads, the feed and the backup do not change. |
| Fingerprints | The same with 16 bits of each name's hash. It proves only absence. The directory falls back to this where names are too large. |
| Recent rows | A written field gets a small row that hides the page's. Above an eighth of the fields, a write moves them into the pages. |
| Field rows | A row for each field, as in 0.1.0 |

All five passed the model test of replies. Commit da1e5ca4 adds the last three behind the property `shardgate.layout`, without the feed or the trim; 12c3c55a was measured.

## Comparison

`RowLayoutBenchmark` runs the engine on a real store, on one thread, with an LRU cache of records. 600 players of about 300 KB, uniformly chosen, with tables in the page cache. Figures are medians of three runs
on an idle 32-core machine, which ran 25 variants at once: µs of CPU time for the execution and the store's batch. A purchase increments gold and an inventory counter, and overwrites an item; the other writes
also pay. The cache is 15 KB for each player (5% of the data), nothing, or everything.

| Shape and layout | Load | Tables, KB | 15 KB: purchase | update | insert | delete | item read | No cache: purchase | insert | item read | login | Cached: login | purchase |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **1,800 numbered JSON items:** pages | 4,700 | 62 | 187 | 118 | 132 | 114 | 77 | 211 | 143 | 98 | 1,525 | 184 | 41 |
| Directory | 5,200 | 65 | **41** | **32** | **38** | **26** | 77 | 153 | 119 | 88 | 1,516 | 182 | 49 |
| Fingerprints | 5,500 | 67 | 217 | 144 | 39 | 162 | 72 | 306 | 141 | 93 | 1,517 | 181 | 48 |
| Recent rows | 4,800 | 62 | 103 | 96 | 101 | 93 | 64 | 127 | 119 | 60 | 1,636 | 630 | 52 |
| Field rows | 5,300 | 126 | 70 | 66 | 44 | 56 | 39 | 93 | 82 | 39 | 4,021 | 3,537 | 67 |
| **The same, incompressible:** pages | 5,700 | 321 | 156 | 102 | 118 | 108 | 63 | 198 | 128 | 70 | 1,072 | 147 | 42 |
| Directory | 6,300 | 324 | **41** | **35** | **38** | **29** | 72 | 150 | 130 | 78 | 1,005 | 142 | 47 |
| Recent rows | 5,900 | 321 | 94 | 85 | 78 | 84 | 46 | 113 | 92 | 51 | 1,238 | 624 | 57 |
| Field rows | 5,000 | 307 | 69 | 66 | 42 | 51 | 37 | 90 | 73 | 39 | 3,874 | 3,404 | 66 |
| **Names of three words:** pages | 4,800 | 72 | 202 | 122 | 137 | 114 | 84 | 223 | 163 | 105 | 1,685 | 162 | 44 |
| Directory, then of fingerprints | 6,200 | 76 | 229 | 146 | 42 | 165 | 80 | 319 | 137 | 104 | 1,664 | 154 | 50 |
| Recent rows | 5,100 | 72 | 114 | 93 | 104 | 96 | 67 | 139 | 117 | 70 | 1,786 | 626 | 50 |
| Field rows | 5,300 | 125 | 65 | 61 | 47 | 63 | 38 | 103 | 77 | 43 | 4,172 | 3,592 | 79 |
| **UUID names:** pages | 4,900 | 86 | 203 | 119 | 125 | 125 | 85 | 251 | 169 | 79 | 1,499 | 153 | 40 |
| Directory, of fingerprints | 6,200 | 90 | 236 | 139 | 40 | 158 | 81 | 342 | 144 | 82 | 1,513 | 137 | 48 |
| Recent rows | 4,900 | 86 | 116 | 96 | 104 | 98 | 63 | 127 | 115 | 67 | 1,850 | 675 | 56 |
| Field rows | 5,000 | 169 | 70 | 63 | 45 | 64 | 41 | 103 | 78 | 41 | 3,816 | 3,310 | 55 |
| **100 values of 3 KB:** pages | 3,500 | 60 | 224 | 160 | 193 | 120 | 69 | 234 | 184 | 68 | 1,500 | 169 | 60 |
| Directory | 3,700 | 60 | 74 | 66 | 103 | 30 | 116 | 133 | 179 | 106 | 1,524 | 184 | 89 |
| Recent rows | 3,600 | 60 | 302 | 218 | 249 | 207 | 87 | 285 | 224 | 81 | 1,400 | 359 | 115 |
| Field rows | 3,900 | 72 | 105 | 92 | 63 | 64 | 40 | 137 | 88 | 45 | 1,992 | 1,812 | 109 |
| **12,000 numbers:** pages; no directory | 10,900 | 90 | 162 | 101 | 103 | 106 | 78 | 224 | 126 | 79 | 2,245 | 223 | 32 |
| Recent rows | 11,100 | 90 | 107 | 96 | 101 | 99 | 68 | 136 | 116 | 68 | 2,534 | 702 | 51 |
| Field rows | 24,300 | 163 | 65 | 59 | 39 | 52 | 36 | 93 | 66 | 42 | 15,749 | 12,430 | 51 |

No cache serves a scan, so the "cached" logins of the last two layouts read the store. That is also their cost in a node, unless it gets a second kind of cache.

**The directory was chosen.** It is the only layout whose writes read nothing from a cache of 5% of the data, so they need no worker thread either, which this table does not count. A player's heads and directory take about 8 KB.
Field rows double the tables and multiply logins by 2.5 or more. Recent rows still read a page for each first write of a field, and change every reader of the rows.

## Later changes

Single runs on four busy cores, so trust the counts.

| Change | Effect by itself | Cost |
|---|---|---|
| Names may take 1/12 of their page instead of 1/24 | Names of three words are kept: with 30 KB of cache, an update reads 0.01 rows instead of 0.96, and takes 47 µs instead of 87 | Their tables are 9% above those of pages, instead of 5%. With 15 KB there is no gain, and inserts lose theirs. |
| Counters keep their names among fingerprints | A purchase with UUID names reads one page instead of two | None found |
| Value rows: a written value of 1.5 to 8 KiB gets a row under its name | 3 KB values: a purchase takes 71 µs instead of the 280 of pages, an insert logs 3.3 KB instead of 7.4, and flushes and compactions write 198 MB instead of 300, of which 24 are the load | Once nearly all values are rewritten: an uncached item read takes three lookups instead of two, and 1.8 times as long; a login 1.2 times, or 1.9 times if cached |
| A reply copies such a row once | That cached login: 450 to 280 µs, against 150 | |
| A fragment counts 48 further bytes toward a fold, and a splice is applied in place | Not measured apart. Before them, folding was 28% of an uncached purchase. | Heads are rewritten about twice as often |
| The store folds a page for every 4 KiB of appends instead of 64 | No member's cache folds the pages that writes no longer load | A read and a compression for one write in 20 |

Writes used to make every member preload the whole player. They now preload its heads and directory, and pages follow only a command's miss of one. Those rows rank 16 times above pages in the cache.
The target of a move reads them in key order, and a full cache does not take the pages of a bulk load.

## Wrong guesses, and what remains

- **That an uncached directory would be cheap because it is small.** Its first version took 186 to 274 µs for each write, more than the pages, in a noisy run. Every write appends to it, and a read merges those fragments
  from the memtable and each level. Recent rows are faster without any cache for the same reason: their pages never have fragments.
- **That fingerprints would do.** They help only inserts, and add a lookup to everything else. With UUID names an uncached update is still slower than in 0.4.0. Longer hashes as identities would avoid the read, but replies would no longer be exact,
  and 8 bytes for each field add a sixth to the tables.
- A hash of tiny fields gets no directory, since that would be a second copy of it. Its writes cost what they did.
- An uncached purchase is three lookups of about 20 µs in RocksDB (42% of it), decompression (13%) and folding. No function inside RocksDB exceeds 8%; the largest is the memtable's skip list. Copying through JNI is about 1%.
  Block size and filters were tuned in [cache-misses.md](cache-misses.md), and were left alone.
- A login still decompresses the whole player, for about 1.5 ms.

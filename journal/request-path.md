# What a write costs the event loop

## Problem

One unsplit shard should take 24,000 uncached and 64,000 small writes a second through a move. Its primary's event loop was the limit: it decoded pages, executed a missing write twice, and sent every
permanent request ID to a worker thread, which cost a hot key three quarters of its rate.

## Where the loop's time goes

Shares of the primary's event loop in a closed loop on four busy cores, from async-profiler:

| Share, % | Small, cached players | Uncached, 0.4.0 | Uncached, with directories |
|---|---|---|---|
| Parsing and executing | 37 | 14 | 38 |
| Decoding pages for that; again for a worker | 0 | 21; 6 | 0 |
| Opening a view, validating a worker's result, caching its rows | 0 | 16 | 7 |
| Encoding the entry, adding it to the tail | 6 | 3 | 5 |
| Applying | 13 | 11 | 12 |
| Messages, sockets and replication | 20 | 13 | 17 |

No method has more than 5% of the first column. All of `storage.shard` has 9%, and `storage.request` 6%, so the objects of `ShardTail` were left as they are.

## Permanent request IDs

| Option | Verdict |
|---|---|
| A cached filter for each hash tag, like that of its heads | Not built. A player's first payment would still need a worker, and a guild bank's filter would need a scan of all its IDs after each eviction. |
| A stored filter | Not built. It needs a format, and a rule for splits and repairs. |
| A Bloom filter for each replica, in memory, built by a background scan | Chosen. A move, a split, a repair and a restart all open a store, so none needs a rule of its own. |

The filter grows in layers of 16 bits for each ID, with about 0.2% of false positives in each. Its pages are allocated singly, because clearing 100 MB would stall the loop. The scanned part of the key range is usable at once.
The limit of a node with 24 GiB, 216 MiB, holds 50 to 100 million IDs. Beyond it the false positives grow, and those writes go to a worker as before. No shard of that size was measured.

## Resends

A resend that arrived after its original's reply needed a worker to read the request record, and again for the hash tag's erasure row. The record of a write that took 25 ms is now cached, and the erased tags have the same filter
as the permanent IDs. Caching every record would displace rows that are read, for records of which one in a hundred is.

## Pages

A worker gets a compressed page as it is cached, and decodes it itself. A loop that is over 40% busy also leaves a write's first compressed page to a worker. Below that, decoding on the loop takes less CPU time in total. Since
large hashes have directories, only guards on stored values and unconverted hashes read pages in a write.

## Not kept: execution in parallel

Commit aeb3756a executes the next writes of different hash tags on helper threads. They read the cache without locks while the loop executes its share and waits. The loop then dispatches the writes in order, and logs each result
whose rows are unchanged. 300 seeds passed. Purchases a second of 50,000 small players with 4,096 in flight, each cluster on 16 cores of an idle machine:

| Writes in a group; helpers | Runs |
|---|---|
| None | 49,900, 47,900, 51,300, 49,300 |
| 64; 3 | 49,400, 49,200, 53,600 |
| 128; 3 | 54,300, 63,200, 53,400 |
| 256; 5 | 55,000, 56,900 |

The profile promised 1.4 times. The helpers computed for 0.27 cores, and the loop lost nearly as much again; the likely causes, not traced, are their wake-ups and results that are in another core's cache. A tenth
does not pay for threads that read the loop's memory, or for a loop that waits for a descheduled helper.

## Not built: predicting a miss

A write stops at its first missing row, so only its parsing, the lookup of its ID and its heads precede a miss: 9% of the third column if every write missed, and the worker reuses the parsed command. A prediction by the head
would find few of the misses, which are mostly of directories, and would cost each cached write another lookup.

## What stands in the way

A small write takes 20 µs of the loop, spread over a hundred methods, and three fifths of that is not execution. More needs loops that each own their slots' cache, tail and connections. A split whose
children go to other members of the process does that today.

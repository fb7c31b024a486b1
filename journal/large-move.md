# The move of a large shard

## Problem

A move of 12.4 GB between machines had 369 timeouts, and one of 8.6 GiB on one machine a slowest write of 71 ms. The runs
here used six 3-core storage machines and one for the router, the coordinators and the generator, at 8,000 writes/s. Temporary
probes logged every slow log sync, RocksDB call and event loop iteration, and a `ping` ran every 10 ms.

## The timeouts were the throttle

The first guess, the tail index, had been fixed, and a 20 GB move still failed 15,021 writes. Its catch-up took four minutes.
In the third, the source's machine was slow for half a second, which started the throttle. The throttle ended only when the
backlog was gone, 100 s later. Meanwhile it refused every burst, and 6 million retries loaded the source further. The stream
drained only about twice the write rate, because its window of 384 writes was sized for one machine.

The throttle now waits 0.1 s for each second of backlog, between 0.5 and 10 s, and ends once the drain rate exceeds the earlier
write rate with a margin. The window follows the round trip. The two changes were measured only together: the next two moves
had no error and no retry. The throttled runs with `--catch-up-rate` were not repeated.

## Bulk disk work is not a cause

4 KiB `O_DIRECT` writes with `fdatasync` beside each kind of bulk work, two runs on each of three machines:

| Beside | p99 | Slowest |
|---|---|---|
| Nothing | 0.5-2.1 ms | 5.3 ms |
| A copy's writes, 60 MB/s | 0.8-2.4 ms | 5.4 ms |
| A copy's cold reads, with the device's readahead of 8 MiB | 1.2-3.1 ms | 7.6 ms |
| The same without readahead | 0.6-1.9 ms | 7.9 ms |
| Deletion in steps of 1 MiB | 0.9-2.3 ms | 7.2 ms |
| In steps of 256 KiB | 0.6-1.6 ms | 7.3 ms |

Nothing was changed for these. The file system had no journal. In the moves, a few log syncs took 45 to 107 ms, once on two
machines at the same moment, which points to their host.

## The target's cold start

The first move of 5 GB had a write of 251 ms directly after the switch. The target had never missed its cache, so that path was
neither linked nor compiled. The move back, to a JVM that had run it, showed nothing at the switch.

Cold caches matter when the page cache is cold too. A list of hot keys from the source proved unnecessary: the imported writes
are such a list, and bring their heads with them. `HotRowLoader` fetches the bodies that those heads refer to. It does not
know keys that are only read. 800 MB of 3.6 KB profiles on one 8-core machine, with the page cache dropped every 2 s and
restarted processes, three alternating runs:

| | Without | With |
|---|---|---|
| Freeze | 31, 62, 25 ms | 9, 15, 9 ms |
| Slowest write around the switch | 82, 90, 39 ms | 15, 31, 23 ms |
| Slowest write of the whole move | 83, 91, 42 ms | 40, 84, 58 ms |

In that setup six nodes share the cores and the disk, and every table read is cold, so the whole move still misses 50 ms. Of the
two moves in [runs-of-0.1.0.md](runs-of-0.1.0.md), the first had the loader and the second did not. Their hot rows were mostly field rows, which the
imported writes cache anyway, and their switches did not stand out.

## What remains

The slowest writes were 120 and 265 ms, against 149 and 223 ms in the minute before each move. In the worst episodes the
primary's event loop, normally 40 to 60% busy, ran slowly for about 0.4 s with no common stack. They recurred without a move, and
coincided with neither a garbage collection nor the guest's steal time. Their cause is unknown. A `ping` took up to 137 ms, so
these machines cannot show whether a large move keeps the bound. The 8.6 GiB move on one machine was not repeated.

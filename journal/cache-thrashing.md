# Active players that do not fit in the record cache

With 322 MB of active players and a cache of 192 MiB, 35 to 42% of a node's CPU time went to loading whole inventories for commands that
needed one page. The cache stopped such loads only for a player that was used within one lap of its ring. The loads themselves made a lap so
short that few players were.

The cache now remembers an evicted player for 16 laps, and loads it whole again only once for every 128 hits. A player that it has not
seen is still loaded whole, so the target of a move is not affected.

One run each on a busy 32-core machine: 2,850 and then 3,590 operations per core-second, with whole loads at 24 to 28% of the CPU time.
A limit on the share of prefetched pages that are evicted unused was not built, because a batch job would have turned the preload off.

[cache-misses.md](cache-misses.md) describes the design that replaced this one.

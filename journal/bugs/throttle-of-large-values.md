# Large values escaped a move's throttle

**Found by** an independent model tester of moves, on real processes.
A shard took 4 MB/s in values of 400 KB under a throttle of 1.2 MB/s, and the move's backlog grew until it aborted.

**Cause.** The limit counts log entries, but the gate charged one for each write, whatever its number of chunks.

**Fix.** The gate also charges each chunk. Later writes wait for it, so that no write is refused halfway.

**Cost.** Such writes now get `TRYAGAIN` during a throttled catch-up, as small ones do.

**Test.** `MoveLivenessTest.throttleLimitsLargeValues`

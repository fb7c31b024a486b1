# The retry budget delayed the writes of a throttled shard

**Found by** an earlier run of a hot move: throttled writes took 6 to 9 s of their 10 s, although a throttle refuses one for only 3 s.

**Cause.** An I/O thread got 5,000 retries a second and one for every four answers, so it completed at most 6,667 refused writes a second. At 8,000 writes/s its backlog grew.

**Fix.** An answered retry is refunded. Refused ones are limited as before.

| One run each, with an import of 100 KB/s | Slowest write | Seconds in which writes above 1 s ended |
|---|---|---|
| Before | 7.2 s | 11 |
| After | 5.6 s | 7 |

At 500 writes/s the slowest took 3.4 s before the fix. A write that is refused just before its third second still waits for the retries of all others once more.
Retrying the oldest first was not tried, because one refusing shard could then take every retry.

**Cost.** None measured.

**Test.** `RetryBudgetTest.delaysNoRetryWhileEachIsAnswered`.

# The time of a command

**Found by** an independent model tester of the data path. One `HMGET` of 1,000,000 fields got `TRYAGAIN`, and 60 s later the watchdog ended all three
members. A `TXN` of backtracking `SCAN` steps did the same.

**Cause.** The limits counted logical bytes, not work. `HMGET` read a page for each field, a pattern took up to 4,096 steps for each byte, listed pages
did not count as examined, and the watchdog took a long task for a hung one. The router sends a slow read to every member.

**Fix.**

- A running command reports its progress to the watchdog. The small size classes have a CPU limit, so that no work can occupy all read threads.
  The last class has none: the stated limits on the request and on the examined data bound its work.
- `HMGET` sorts many fields by page. Listed pages and the values that `HSCAN` passes count as examined data, as the manual always said.
- A pattern tracks its partial matches in a bit vector, at most 65 words for each byte.
- A router answers within its timeout, so a slower read would fail at every attempt. The node keeps such a result, behind a soft reference, and compares
  later writes with the rows that it has read. A retry gets it if none has changed, which makes it the current result.

**The attempt that failed.** The first fix gave `TOOLARGE` to a command whose CPU time exceeded half of its timeout, and counted backtracking as examined
data. That lowered the stated limits: on a slow machine, `HKEYS` of 1,000,000 fields was refused for good, and a write stored the error.

Rejected: extending the router's deadline while a node computes, because clients rely on an answer within the timeout. Cancelling a read that nobody has
repeated, because a small node refuses the repetition of a large request before it can recognize it.

**Cost.** Every command runs to its end, and meanwhile other commands beyond 9 MiB wait or get `TRYAGAIN` on that node. Results take up to 128 MiB of
otherwise free heap.

**What cannot be fixed.** A read must see the writes before it, and be answered within the timeout. If it takes longer and its keys change between any
two attempts, only a longer timeout helps. The same holds if the transfer alone outlasts the timeout.

**Tests.** `CommandLimitsTest` sends the most expensive form of each command to real processes with the smallest heaps: alone, in `TXN`, `MULTI` and `CALL`,
and on 12 connections. Each case names its reply. `LongCommandTest`, `CommandTimerTest` and `CommandWorkTest` cover the rules.

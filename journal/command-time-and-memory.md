# The time of a command

**Found by** an independent tester of the data path. One `HMGET` of 1,000,000 fields got `TRYAGAIN`, and 60 s later the watchdog ended all three
members. A `TXN` of backtracking `SCAN` steps did the same.

**Cause.** The limits counted logical bytes, not work. `HMGET` read a page for each field, patterns and listings were bounded for each step only, and
nothing stopped a worker. The router sends a slow read to every member.

**Fix.**

- `CommandTimer` ends every execution on a worker: a read at the router's request timeout, which the request now carries, and a write after 10 s.
  If the command's own CPU time exceeds half of that, its reply is `TOOLARGE`, early enough to reach the router. Otherwise it has merely expired.
  A write stores the error, so no other attempt with its ID can apply it later.
- The small size classes also have a CPU limit, so work that no counter knows of cannot occupy all read threads.
- A command retains the tail since its snapshot. Once that is nearly full, it expires after 750 ms, so that the group's writes continue.
- A write that has got `TOOLARGE` on outdated rows gets only 1.5 s for its repetition, because its shard waits for that. At first every write with `SCAN` or its own
  `KEYVERSION` had this limit. An independent model tester showed that another player's write then gave a valid bulk write a stored `TOOLARGE`.
- `HMGET` sorts many fields by page. Listed pages and the bytes that a pattern rereads count as examined data.

Rejected: a fixed limit on work would refuse commands that finish on faster machines or with a longer timeout. A limit on wall time would turn a pause
into a final error. Cancelling with `EXPIRED` alone would tell the client to retry forever.

**Cost.** A clock reading for each lookup on a worker, and a skippable field in reads. A write whose execution needs more than 7.5 s of CPU time now fails.
A read within a quarter of the timeout of finishing may get either its reply or `TOOLARGE`. Reads from routers of the earlier release have the limit of a write.

**What remains.** A long write whose rows have changed meanwhile executes again while its shard waits, for up to 10 s. A shorter limit would fail
valid bulk writes at random. A long write may expire at each attempt while other writes keep filling the tail.

**Tests.** `CommandLimitsTest` sends the most expensive form of each command to real processes with the smallest heaps: alone, in `TXN`, `MULTI` and `CALL`,
and on 12 connections. `CommandTimerTest` and `CommandWorkTest` cover the rules.

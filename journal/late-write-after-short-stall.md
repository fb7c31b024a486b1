# Late writes that no stall check saw

Recorded by an [independent check](independent-check.md): a closed connection's write overwrote a newer value after a router's pause of 0.1 to 0.3 s.
The journal also admitted network delay, and a router's stall between a send and its flush.

## Fixed: a sudden delay between router and node

Each write already carries its router's clock. `TransitDelay` keeps the lowest recent offset to the node's clock for each connection, and a plain
write that is 450 ms above it gets `STALLED`. That covers the router's buffers, the network and the node's socket, without a new field. The first
write of a connection has nothing to compare with. An offset that lasts for 450 ms becomes the base, so a step of a router's clock delays its plain
writes by that long, once.

Test: `AbandonedWriteTest.runsAWriteThatWasDelayedBetweenRouterAndNodeOnlyForAConnectedClient`.

## Fixed: a link to storage that stays slow

A model tester showed 12 of 12 newer values overwritten with a lasting delay of 700 ms, which `TransitDelay` had taken as its base. This was first
recorded as impossible, because no message about the close can overtake the write. But the node does not need to learn of the close: it sees the newer write.

`TransitGuard` bounds each plain write's transit time by a round trip on the node's own clock, which tells a slow link from a clock's step. If the bound
is 450 ms or more, the node refuses the write and watches its keys. The router sends it again only for a connected client, and that send runs only if no
write to those keys has arrived since the refusal.

The first attempt took its round trip only from the refusal of a connection's first plain write. That added a round trip to the freeze of a distant move,
and failed `FreezeBudgetTest`. A node now also pings a router that asks for its route, as routers do before a move. A model tester then showed that
with a round trip of 260 ms, the refusal after a switchover lasted as long as a stall, and dropped a closed pipeline. So a router now
also asks a new primary for its route (`runsAClosedPipelineOnADistantNewPrimary`).

**Cost.** On such a link a plain write takes two transits, so above 750 ms it ends in `TIMEOUT`, and a contended key can get errors. A connection's first
plain write can take one more round trip, which counts as an `UNAVAILABLE` refusal. `PingReply` has a new field, which earlier releases skip.

Tests: `dropsAWriteOnAStorageLinkThatStaysSlow`, `keepsAValueThatIsWrittenDuringTheSecondTransitOnASlowLink`, `runsTheWriteOfAWaitingClientOnASlowLink`.

## Fixed: an overwrite after a short wait in the router

This too was recorded as impossible, because a client that writes and closes without waiting looks the same, and its write must run. But it need not run
last. If it is ordered directly before a newer write that replaces the same value, it has run and changes nothing: the Thomas write rule.

Before it sends a plain write, the router asks `TCP_INFO` whether the close has arrived and how old the last input is, which holds for any length of pause.
The primary's `RecentOverwrites` has the last 1.5 s of writes. If a later one has replaced all that a `SET` or `HSET` writes, and both replies would be the same in
that order, only the request record is logged. The history is then linearizable.

The first attempt also covered deletions, transactions and the later commands of a pipeline. A model tester showed three losses of an acknowledged `SET` without any
fault: a `TXN` with a failed guard counted as an overwrite, so did an `EXEC` that had watched the key, and a write was ordered before its pipeline's earlier commands.
Both writes must now be single commands, and the older one the first of its pipeline. Answering without a log entry failed the simulator's check of unique sequences.

**Cost.** One system call for each connection and iteration with a plain write, up to 8 MiB of heap on a primary, and a field that earlier releases skip.
The effect on throughput was not measured.

Tests: `keepsANewerValueAfterAShortPauseOfTheRouter`, `ordersClosedWritesBeforeNewerOnesAfterAShortPause`.

## What remains

- **After a wait below a stall, a write that cannot be ordered first.** Either write is an increment, conditional or a transaction, the older is a deletion or
  follows other commands of its pipeline, or the newer one adds a field or replaces only a part. The
  newer write is acknowledged, so the older can only run last or not at all, and each breaks one promise. `keepsANewerIncrementAfterAShortPauseOfTheRouter` is
  expected to fail.
- **A delay before the router, or a short one after its send.** Nothing shows the age of the write, or that its client has left.
- **A newer write that the primary does not remember,** after a move, a failover or 8 MiB of later writes. That would need a time in each stored field.
- **A write with a request ID.** It is promised to run. Its client can order it by repeating it until it is answered.
- **A write that got `TIMEOUT`.** It may be on its way to a primary that the router cannot reach.

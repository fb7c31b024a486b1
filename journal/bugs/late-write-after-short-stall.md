# Late writes that no stall check saw

Recorded by an [independent check](../independent-check.md): a closed connection's write overwrote a newer value after a router's pause of 0.1 to 0.3 s.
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
and failed `FreezeBudgetTest`. A node now also pings a router that asks for its route, as routers do before a move.

**Cost.** On such a link a plain write takes two transits, so above 750 ms it ends in `TIMEOUT`, and a contended key can get errors. A connection's first
plain write can take one more round trip, which counts as an `UNAVAILABLE` refusal. `PingReply` has a new field, which earlier releases skip.

Tests: `dropsAWriteOnAStorageLinkThatStaysSlow`, `keepsAValueThatIsWrittenDuringTheSecondTransitOnASlowLink`, `runsTheWriteOfAWaitingClientOnASlowLink`.

## Failed: ordering the late write first

A client that writes and closes without waiting looks like one that has given up, and its write must run. But it need not run last. Ordered directly before a
newer write that replaces the same value, it would change nothing: the Thomas write rule.

This was built. The router asked `TCP_INFO` whether the close had arrived and how old the last input was. The primary remembered 1.5 s of writes, and logged only
the request record of a write that later ones had replaced. With pauses of 0.1 to 0.3 s on real processes, 108 of 108 newer values were overwritten without it, and
none with it.

A model tester then showed three losses of an acknowledged `SET` without any fault, for a client that had closed only its sending side. A `TXN` with a failed guard
counted as an overwrite, so did an `EXEC` that had watched the key, and a write was ordered before its pipeline's earlier commands.

The rule is linearizable only for the first command of a pipeline, a `SET` or `HSET`, against one newer command outside a transaction whose reply does not change.
The commit "Supersede a closed write only where the history stays linearizable" has that version. It was removed too: it covers few real saves, and any mistake
in it acknowledges a write that never ran.

## What remains

- **A pause below a stall.** The newer write is acknowledged, so in general the older one can only run last or not at all. The first overwrites the value, and the
  second breaks the promise that writes before a close run. A lower threshold only moves the boundary. `keepsANewerValueAfterAShortPauseOfTheRouter` is expected to fail.
- **A delay before the router.** Nothing shows the age of the write.
- **A write with a request ID.** It is promised to run. Its client can order it by repeating it until it is answered.
- **A write that got `TIMEOUT`.** It may be on its way to a primary that the router cannot reach.

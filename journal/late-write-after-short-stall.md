# Late writes that no stall check saw

Recorded by an [independent check](independent-check.md): a closed connection's write overwrote a newer value after a router's pause of 0.1 to 0.3 s.
The journal also admitted network delay, and a router's stall between a send and its flush.

## Fixed: a sudden delay between router and node

Each write already carries its router's clock. `TransitDelay` keeps the lowest recent offset to the node's clock for each connection, and a plain
write that is 450 ms above it gets `STALLED`. That covers the router's buffers, the network and the node's socket, without a new field. The first
write of a connection has nothing to compare with. An offset that lasts for 450 ms becomes the base, so a step of a router's clock delays its plain
writes by that long, once.

Test: `AbandonedWriteTest.runsAWriteThatWasDelayedBetweenRouterAndNodeOnlyForAConnectedClient`.

## No fix is possible for the rest

- **A short pause, or a delay before the router.** Take a client that writes and closes without waiting, while another one writes the same key. Every
  server sees the same bytes at the same times as if one client had given up and written a newer value. The first history must run the write. A
  lower threshold only moves the boundary, and drops such writes in each ordinary pause.
- **A link to storage that stays slow.** A model tester of this fix showed it with 700 ms, in 12 of 12 writes. No message about the close can reach the node
  before the write does, so only refusing the plain writes of all connected clients too would prevent it. `dropsAWriteOnAStorageLinkThatStaysSlow` is
  expected to fail.
- **A write with a request ID.** It is promised to run. Its client can order it by repeating it until it is answered.
- **A write that got `TIMEOUT`.** It may be on its way to a primary that the router cannot reach.

`AbandonedWriteTest.keepsANewerValueAfterAShortPauseOfTheRouter` shows the first, and is expected to fail.

# Connections that wait in the accept queue through a stall

Found by an independent model tester of the router. While a router was paused, 4,000 clients connected, sent a `SET` and closed. After the
pause, over 3,500 of those writes overwrote newer acknowledged values.

**Cause.** Input counted as stalled only for 300 ms after the stall, and only on the event loop that had stalled.

**Fix.** That period now also lasts until the loop has polled its sockets 16 times, and each of those polls accepts up to 4,096 connections.
`AcceptStallMarker` marks those connections, so the loop that serves one treats its first input as stalled.

The first attempt raised only `maxMessagesPerRead`. Its unit test passed, but 3,887 of 4,000 values were still overwritten: Netty's epoll channel
stops accepting early unless `respectMaybeMoreData` is off. The test now slows the accepting loop, and fails without that setting.
With it, 0 of 4,000 were overwritten.

The second attempt accepted that many at all times. A model tester showed that 150 clients that kept reconnecting then starved another player: 28 writes in 9 s
instead of 94. One accept in each poll had been the backpressure on new connections. With the higher limit only after a stall, the player made 86 to 93.

**Cost.** After a stall, a burst of new connections occupies the accepting loop for longer at a time.

**Test.** `StalledAcceptTest`.

# Writes behind unread replies overwrote newer values

**Found by** an independent model tester of the core. A client pipelined 1,000 large reads and 20 plain writes, read nothing for 3 s, and closed. The writes
then ran, and replaced 80 of 80 newer values.

**Cause.** A [stall](../stall-covers-connection.md) was measured from the start of a request. A command that waited for the client to read had not started, or was not even parsed.

**Fix.** `OutputWait` measures both waits, and reports them before the command continues. The second also covers a multiplexed connection, and a router that is short of memory.

**Cost.** A client that lets its replies block the connection for half a second, and closes it or its sending side, loses the plain writes that have not started.

**Tests.** `StalledConnectionTest.dropsPlainWriteBehindUnreadRepliesOnlyAfterStallAndClose`, `UnreadReplyStallTest`.

# Writes behind slowly read replies overwrote newer values

**Found by** an independent model tester of the router. A client pipelined 3,000 reads of 20 KB and then plain writes, read 10 MB/s, and closed after 3 s.
The writes then ran, and replaced 100 of 120 newer values.

**Cause.** [`OutputWait`](writes-behind-unread-replies.md) restarted whenever one command continued, so no single wait was as long as a stall.

**Fix.** `CumulativeOutputWait` adds up the time for which the channel has been unwritable since the oldest unanswered input arrived.

Adding up the waits of `OutputWait` was rejected. They include any time with buffered output, so the end of a long pipeline could be dropped without a stall.

**Cost.** A client whose replies block its connection for half a second in total, and that closes it or its sending side, loses the plain writes that waited behind them.

**Test.** `SlowReaderStallTest`.

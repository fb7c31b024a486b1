# A stall covers its whole connection

Found by independent model testers of the router, of client histories and of moves.

## How it showed

A primary was paused, a client closed its connection and wrote newer values through another router. The closed connection's plain writes
then overwrote them: 80 of 80 for the rest of a pipeline, and likewise a write that waited for a congested connection or for a refresh of
the pools.

## Cause

A stall was a flag of one call, set by that call's own send. A write that had waited anywhere else started without it, and went to a new
primary that had never stalled. A `CALL` without a request ID was never checked. Nor was a large write that waited on a
primary whose followers had stalled.

## Fix

Every request reports to its connection's `StallGuard` once it has been unanswered for 450 ms, sent or not. So do a refresh of the pools, a
`STALLED` refusal, and the replacement of a silent primary. The guard marks the input received until then, by offset, so a later write of a
busy connection is not affected. `CallDispatcher` asks the guard before every send of a plain write.

Input pauses at 256 KiB, with the close behind it, so the router reads ahead during a stall. If the read-ahead memory is full, one
connection at a time may exceed it. A node refuses a plain write that has made no progress for 450 ms in any of its queues.

That alone failed its test: the router resent the write at 457 ms, just before the close, and it could wait another 450 ms. A send therefore carries the
time already waited, in a field that earlier releases skip, and after a stall a node keeps a write that it has not begun for only 50 ms.

A write's own age was rejected as the test, because it would drop the end of a long pipeline without any stall.

A model tester then showed that bursts of 1 MiB writes were transferred again and again, and that 215 of 768 ended in `TIMEOUT` instead of 17. A write above
256 KiB now gets `TRYAGAIN` at its second `STALLED`.

## Cost

Overload or one slow command counts as a stall. A connection with unread input then delays its plain writes by 50 to 500 ms, and buffers up
to 64 MiB. If the close is not reached in that time, the writes run until the first reply resets the connection.

## Tests

`StalledConnectionTest`, `AbandonedWriteTest`, `AbandonedPoolWriteTest`.

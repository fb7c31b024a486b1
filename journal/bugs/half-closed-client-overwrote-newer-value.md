# A half-closed client's old write replaced a newer value

Found by an independent model tester of the router. During an outage, a client sent more than the router read ahead, closed its sending side, and kept reading. Its write ran 5 s later, over a newer one.

**Cause.** An acknowledged reply counted as [evidence](../close-behind-unread-input.md) that the client had not closed. A half-closed socket acknowledges replies too, and so may a proxy.

**Fix.** That evidence is gone. The router reads to the end of the input, or further than the kernels can buffer.

Alone, that would have failed more bulk loads, because each stall takes about 20 MiB of further input, and a connection at its memory limit gets errors. The same tester had seen those errors in repeated failovers already.
So queued input that prevents the next read-ahead now moves to a temporary file (`InputQueue`).

**Cost.** After a stall, each connection with unread input needs credit for its read-ahead, so many of them continue a few at a time. A stalled stream can use the router's temporary files. Without space for them, its writes get `CLUSTERDOWN`
until the router has memory to read on.

**Tests.** `HiddenCloseTest.deliveredReplyIsNoEvidence`, `InputQueueTest`.

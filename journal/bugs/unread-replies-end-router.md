# Unread replies ended a router

Found by an independent model tester of deployments. 700 connections each wrote a pipeline of 1 MB and read nothing. The router ran out of direct
memory after about 12 s, with or without the password.

**Cause.** A refused pipeline was exempt from the budget, and kept up to 1 MiB of errors for each connection. An unauthenticated connection could read
ahead and buffer as much as any other.

**Fix.** A refused pipeline creates 4 KiB of errors at a time, when the socket has taken the previous ones. While memory is short, the same holds for the
router's own replies. Small replies count in the budget once their client has unread ones, and a mostly empty buffer is compacted before it waits.

`AuthenticationLimits` closes a connection after 64 commands or 32 KiB without the password, and keeps all such connections within a 32nd of the budget.
At the connection limit, a new connection replaces the oldest unauthenticated one. A close in progress no longer cancels the 30 s timeout.

**Cost.** A client without the password has to reconnect after 64 `NOAUTH` errors. The buffers of TLS are still not counted.

**Test.** `ServerMemoryTest`.

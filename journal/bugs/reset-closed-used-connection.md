# `AUTH` after `RESET` closed a used connection

Found by independent model testers of the router and of access control. With a password, a connection that had sent 32 KiB in its life got `too much input before authentication` after `RESET`.

**Cause.** The limits for unauthenticated input counted from the connect. The timer for authentication, in turn, never started again.

**Fix.** Both count from the moment at which the connection becomes unauthenticated, and it can then be replaced at the connection limit like a new one.

**Cost.** A connection is closed 30 s after a `RESET` without `AUTH`.

**Tests.** `ServerMemoryTest.acceptsAPasswordAfterTheResetOfAUsedConnection`, `countsAConnectionAsUnauthenticatedAfterItsReset`.

# A write with a request ID behind a stalled read

Found by independent model testers of the router and of client histories. A client sent a read and a `SESSION` write to a paused primary, and
closed. The write never ran.

**Cause.** The stalled read was marked as failed, which refused every command behind it.

**Fix.** A [stall](../stall-covers-connection.md) refuses only plain writes. This has no cost. A write with an ID behind a *dropped write* on its slot
is still refused, because an unlock must not run after its save was dropped.

**Test.** `StalledConnectionTest.runsWriteWithRequestIdBehindStalledRead`.

# Waiting logins got only part of the spare capacity

**Found by** an independent model review of the tests, from a deleted assertion in `BulkReadTest`.

**Symptom.** After a burst, older logins waited and could fail although the server was idle for part of the time.

**Cause.** Beside new reads, the backlog was sent only when no read at all was in flight.

**Fix.** It is sent while the bytes in flight are below the measured throughput multiplied by the latency without a queue. A first attempt took a fixed share of the window instead.
That doubled the new reads' latency, because the window grows until its queue is as long as allowed.

**Test.** `BulkReadTest.backlogUsesTheSpareCapacityAfterABurst`.

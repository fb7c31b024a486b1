# A request ID from the future could not be cancelled

**Found by** an independent model tester of clocks. Release 0.3.0 has it too.

**Symptom.** With a game server's clock over an hour ahead, a write of unknown outcome could be neither repeated nor cancelled.

**Cause.** `CANCELREQUEST` passed the same check of the ID's time as a write.

**Fix.** It stores its record whatever that time. The record adds no batch, whose distant end would delay the purge after `ERASETAG`. The range deletion of a later batch frees it.

**Test.** `FutureRequestIdTest`.

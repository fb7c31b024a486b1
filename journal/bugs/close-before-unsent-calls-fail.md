# `close` returned before unsent calls had failed

**Found by** an independent model tester of the clients.

**Symptom.** Only 2 of 200 queued saves had run their callbacks when `close` returned, so a game server that then exited never learned of the others.

**Cause.** The fix for the stack overflow of repeated calls deferred the failure of every unsent future, also of those that were queued before the close.

**Fix.** The I/O thread fails those itself. Only a call that begins after the close is deferred.

**Test.** `BlockingCallbackTest.closeWaitsForTheCallbacksOfUnsentCalls`.

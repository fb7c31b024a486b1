# `executeCommand` timed out only after every blocked callback

**Found by** an independent model tester of the clients.

**Symptom.** A thread held a lock around `executeCommand`, and the callbacks of 4,000 earlier calls needed it. The call failed after 32 s, with 4,003 threads running.

**Cause.** The watchdog fails calls in order, and needs a new thread and 5 ms for each callback that blocks.

**Fix.** `executeCommand` enforces its own timeout. The watchdog's threads got no lower limit than the calls in flight, because a `join` under that lock would then never return.

**Test.** `BlockingCallbackTest.blockingCallEndsBeforeThousandsOfBlockedCallbacks`.

# `OVERLOADED` and `CLOSED` waited for the application's common pool

**Found by** an independent model tester of the clients.

**Symptom.** While the application's tasks blocked `ForkJoinPool.commonPool()`, a refused call ended only after 25 s.

**Cause.** The fix for the stack overflow of repeated calls completed each refused future on that pool.

**Fix.** The client has a pool of its own, and `executeCommand` gets its refusal on the calling thread.

**Test.** `BlockingCallbackTest.refusalNeedsNoThreadOfTheCommonPool`.

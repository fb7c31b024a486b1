# A blocked callback during an outage deadlocked the client

**Found by** an independent model tester of the Java client.

**Symptom.** A callback waited for a monitor that a thread in `executeCommand` held. With no router reachable, that call never timed out.

**Cause.** The I/O thread moved all expired calls to a local list before it ran their callbacks, so the watchdog could not see them. A closing connection did the same with its calls.

**Fix.** Both keep each call where the watchdog finds it until its own turn.

An independent model tester of this fix found that each blocked callback still delayed the other calls by one interval of the watchdog: 60 s for 200. A blocked check
now gets a successor after 5 ms.

**Test.** `ClientRecoveryTest.blockedCallbackDoesNotHideOtherExpiredCalls`.

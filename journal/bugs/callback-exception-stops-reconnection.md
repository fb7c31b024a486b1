# A callback's exception ended the client's reconnections

**Found by** an independent model tester of the clients.

**Symptom.** During a router outage, a callback threw a checked exception, as Kotlin code can. The client never connected again. So did any exception while the logger had no file descriptor to initialize with.

**Cause.** Only unchecked exceptions were caught, and not those of the logger. The rest cancelled the periodic task that had run the callback.

**Fix.** A call catches everything that its decoder, its callback or the logger throws.

**Test.** `ThrowingCallbackTest`.

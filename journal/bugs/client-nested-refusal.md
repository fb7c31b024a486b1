# A repetition from a callback overflowed the stack

**Found by** an independent model tester of the Java client.

**Symptom.** At the in-flight limit, 30 of 130 writes whose callbacks repeated them got no outcome.

**Cause.** `OVERLOADED` ran the callback inside `submitCommand`, recursively, and the `StackOverflowError` was only logged.

**Fix.** A nested refusal finishes its call at once, which frees its count, and runs the callback 1 ms later on another thread. A queue on the same thread would loop forever on an I/O thread,
which is the only one that can free capacity.

An independent model tester of this fix found the same overflow in a chain of futures, whose stages run after `submitCommand` has returned. A refused future
therefore always completes later.

**Test.** `ClientRecoveryTest.repetitionFromACallbackAtTheInFlightLimitGetsItsResult`.

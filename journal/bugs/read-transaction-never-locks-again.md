# A read-only transaction never took locks again after one refusal

**Found by** an independent model tester, from reading.

**Symptom.** A `TXN` read a key that kept changing, and another on a full group. It got no reply even after that group had space again.

**Cause.** After one refusal of its locks it made only optimistic attempts, each of which met a change.

**Fix.** It returns to locks after each three conflicts.

**Test.** `TradeFaultTest.readOfAChangingKeyEndsOnceItsLocksHaveSpace`.

# A read-only transaction never took locks again after one refusal

**Found by** an independent model tester, from reading.

**Symptom.** A `TXN` read a key that kept changing, and a group refused its locks once, as one does that has used up its reserve. In a test of the router, it then never got a reply.

**Cause.** After one refusal of its locks it made only optimistic attempts, each of which met a change.

**Fix.** It returns to locks after each three conflicts.

**Test.** `TransactionRefusalTest.readOfAChangingKeyEndsOnceItsLocksAreAccepted`.

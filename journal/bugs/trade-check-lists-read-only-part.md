# The list of half-done trades includes lost parts that only read

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a forced recovery, 186 listed keys had only been read, by trades whose writes were all present or all absent.

**Cause.** Neither a decision nor a receipt says whether another side writes.

**Not fixed.** No fix was tried. The decision would need each side's role, and a participant the home's. Both are encoded by routers and stored, so that changes the commit protocol at format level 5.

**Test.** `HalfDoneTradeTest.checkOmitsALostPartWithoutWrites` is expected to fail.

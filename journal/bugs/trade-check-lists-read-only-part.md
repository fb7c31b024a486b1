# The list of half-done trades includes lost parts that only read

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a forced recovery, 186 listed keys had only been read, by trades whose writes were all present or all absent.

**Cause.** Neither a decision nor a receipt says whether another side writes.

**Fix.** The decision has a bit for each side that only reads, which the home derives from the steps at format level 5. A part is listed only if it writes, and so does a surviving one.
That also omits a trade whose home only read and whose writes were all lost.

**Test.** `HalfDoneTradeTest`.

# A player's restore confused two points of one number

**Found by** an independent model tester of the operator's tools, first in a load with S3 errors.

**Symptom.** If the write of `last-point` fails, the next point has the same number. A restore across a trade in that second point was refused, because the archive seemed to lack the other side. If the second point was
inconsistent and had the repair of a half-done trade, the restore undid that repair without a refusal, and duplicated a sword.

**Cause.** `TradeSides` and `TagHistory` compared only the numbers, so the first point counted as one that has the write.

**Fix.** Only the write's own point and those with a higher number count, in `FeedPosition.isCoveredBy`.

**Tests.** `TagHistoryTest.tradeInTheSecondPointOfANumberHasItsOtherSide` and `earlierConsistentPointOfTheSameNumberDoesNotHaveALaterWrite`.

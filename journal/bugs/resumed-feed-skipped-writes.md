# A resumed feed skipped writes if two points had one number

**Found by** an independent model tester of the backup.

**Symptom.** `changes --after` printed 40 of 190 writes, without a `gap`, and exited with 0.

**Cause.** A point that the store accepted late sorted before the position's point, which had the same number. The command took it for what the consumer had read.

**Fix.** The feed resumes from the lowest sequences of all points with the preceding number, of which the consumer has read at least one. Putting the base into the position would not have helped existing positions.

**Cost.** Repeats, only where a number was used twice.

**Tests.** `PointMergerTest.latePointWithTheSameNumberMakesAResumedReaderSkipNothing`, because a test with one shard passed without the fix, and `WriteFeedTest.feedBeginsAfterTheWritesThatEveryBaseHas`.

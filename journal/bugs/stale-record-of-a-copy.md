# A store that was no copy was counted as one

**Found by** the simulator's seed 61001370 at cc23c3ce.

**Symptom.** Two independent stores were equal, and the scrub reported a dispute instead of replacing the third.

**Cause.** A member crashed after it had recorded a copy and before it installed it. Its log then created the store anew. The start removed the record only in memory,
so the scrub that confirmed the store had nothing to save, and the next start read the record again.

**Fix.** The start saves the file when it removes a record. It costs one write.

Another seed showed the same crash beside an old store that a snapshot was replacing. The record now has a sequence that only the copy reaches, and the start removes it if the store is below that.

**Test.** `DisputedShardTest.recordOfAMissingCopyDoesNotApplyToALaterStore`, `replacedStoreIsACopyOnlyIfTheInstallationPrecededTheCrash`, and two mutants. They replace the test of that seed, whose schedule changes with the code.

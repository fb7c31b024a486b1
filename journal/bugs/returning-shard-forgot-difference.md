# A shard that returned to its group forgot a scrub's difference

**Found by** two independent model testers of the backup.

**Symptom.** A scrub outvoted the store whose checkpoint a backup had, and the shard moved away and back before the next round. No point became suspect, and a restore exited with 0 and lacked a key.
A stopped archive that was unreachable meanwhile never got its mark either.

**Cause.** A group kept the difference of a shard that had left, but cleared it when that shard arrived again.

**Fix.** It keeps the difference in every phase.

**Open.** A removed group reports nothing. By the code, a stopped archive that is unreachable from the difference until after that removal and an election misses its mark. That case has no test.

**Test.** `OutvotedPointRestoreTest.differenceOfAShardThatMovesAwayAndBackBeforeTheNextPointIsKept`.

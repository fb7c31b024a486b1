# A former member exited when it got its position back

**Found by** an independent model tester of replication, on real processes.

**Symptom.** A paused follower was replaced by a spare, which failed. The follower got its position back, and exited with `was superseded by incarnation=0`.

**Cause.** A replacement lists no incarnation, which the running process took for a successor.

**Fix.** The process ends its role, takes a new incarnation, and joins unverified, as after a restart. It cannot stay verified, because another node may
have acknowledged entries in its position.

**Cost.** None.

**Test.** `SpareTest.formerMemberRejoinsWithoutARestart`, and `LostDiskTest.replacedMemberReturnsIfThePrimaryRestartsBeforeItExcludesTheNewOne`.

# `changes` succeeded on an archive with the points of two copies

**Found by** an independent model tester of the operator's tools, from reading the code.

**Symptom.** With an unresolved conflict in the archive, `changes` exited with 0, although its lines may be a copy's writes and lack the original's. A restore and `backup verify` refused the same points.

**Cause.** The feed looked at a conflict only after its resolution, to announce the copy's writes as `lost`.

**Fix.** Without `--follow`, the command exits with 1 after its lines, and names the conflict. With `--follow` it continues, because the resolution's `lost` event reaches that consumer.

**Test.** `PlayerRestoreSafetyTest.feedFailsWhileTheArchiveMayHaveTheWritesOfACopy`.

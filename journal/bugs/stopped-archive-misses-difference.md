# A stopped backup's archive does not learn of a scrub's difference

**Found by** an independent model tester of the operator's tools, from reading the code.

**Symptom.** In the simulator, a backup uploaded the checkpoint of an altered store and was stopped. A scrub then quarantined that store, but the point did not become suspect.

**Cause.** Only a new point carries a difference into the archive, and a restore reads nothing but the archive. A backup that starts again at the same URL records it.

**Open.** No fix was built. The cluster would have to remember every former archive and write to it after `backup stop`, which promises to leave the archive as it is, and on which a stopped copy of a cluster relies.
Comparing each checkpoint with a second member's store before its point would remove the cause, at the cost of a scrub for each checkpoint.

**Test.** The expected failure `OutvotedPointRestoreTest.differenceAfterTheLastBackupHasStoppedMakesItsPointsSuspect`.

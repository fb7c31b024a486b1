# `backup stop` did nothing just after the loss of the metadata

**Found by** a model's reading of the code, and repeated in the simulator.

**Symptom.** The command said that no backup was running, and the backup then resumed.

**Cause.** The coordinator answered from its metadata before any member had reported the settings.

**Fix.** A coordinator without a running backup answers `backup stop` and `backup status`, from which `backup start` takes its omitted options, only after a member has answered a request for a cut. Its report precedes that answer.

**Cost.** After an election, those commands wait until one follower runs.

**Test.** `BackupContinuityTest.stopDirectlyAfterTheLossOfTheMetadataIsFinal`.

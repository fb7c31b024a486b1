# A command exited with 0 although its report was not written

**Found by** an independent model tester of the operator's tools.

**Symptom.** With the output on a full volume, a player's restore listed 16 of 60 later trades, without an error.

**Cause.** `System.out` swallows I/O errors.

**Fix.** The entry point checks that stream after every successful command.

**Test.** `ContinuousBackupCommandTest.commandFailsIfItsReportCannotBeWritten`.

# Changing one option of the backup reset its retention

Found by an independent model tester of the backup. After `backup start --retention 30d`, the runbook's `backup start --checkpoint-rate 100MB/s` set 7 days,
which deletes the older points.

**Cause.** The command sent each default as if it had been given, and `backup stop` erased the options.

**Fix.** The command fills in omitted options from the stored settings, which also works with a coordinator of 0.3.0. A stop keeps them, and the output shows them.

**Cost.** Returning to a default now takes the option. A stop by release 0.3.0 has left no options, so the next start needs them again.

**Test.** `ContinuousBackupCommandTest`, and `BackupContinuityTest.optionsOutlastAStopAndTheLossOfTheMetadata`.

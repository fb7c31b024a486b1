# A restore of copied directories ended the backup silently

Found by an independent model tester of the runbooks. After `cluster up --restored`, no write was archived, and `status` had no problem.

**Cause.** The import of the metadata omitted the backup's settings.

**Fix.** It keeps them with the original's cluster ID. Until `backup start` or `backup stop`, `status` has a problem that names the original's URL, and
`ShardgateBackupLate` fires. Starting the backup automatically was rejected: a test of the copies would add a cluster to the production archive, whose
readers would then need `--cluster-id`.

**Cost.** A restored cluster needs one more command.

**Test.** `CopiedClusterBackupTest.restoredCopyReportsItsMissingBackupUntilOneStarts`.

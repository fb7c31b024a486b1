# The runbook for lost coordinators ended the backup silently

Found by an independent model tester of the runbooks. After the coordinators had lost their disks and the storage nodes had restarted, no backup ran, and `status` had no problem.

**Cause.** Members kept the settings only in memory, and empty coordinators learn them only from there.

**Fix.** Each member stores them in a state file. A restarted member therefore also keeps its unarchived log before the coordinator's first notice.

**Cost.** One state file, which release 0.3.0 ignores.

**Test.** `BackupContinuityTest.backupContinuesAfterTheMetadataIsLostAndEveryMemberRestarts`.

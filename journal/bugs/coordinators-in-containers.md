# Coordinators in containers could not share the continuity directory

**Found by** an independent model tester of the failover rules.

**Symptom.** Two coordinators had the same data path, each in its own mount namespace. The later one exited with `is in use by another process`.

**Cause.** A coordinator's record was named by the path alone.

**Fix.** The name [includes its address](coordinator-returns-to-former-directory.md). A start beside a stopped coordinator with the same path deletes that one's record, which then counts as rebooted.

**Test.** `ContinuityDirectoryTest.runningCoordinatorsWithTheSamePathKeepTheirRecords`.

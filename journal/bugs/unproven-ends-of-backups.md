# Checks of a backup passed without evidence of its end

**Found by** a model's audit of the journal, and an independent model tester of the operator's tools.

| Symptom | Fix | Cost |
|---|---|---|
| Without the cluster, `backup verify` missed the deletion of the newest points | The object `last-point` names the newest one | One more write for each point |
| `backup inspect` passed copies from before 0.2.0, whose logs do not record their end | They are incomplete | Their restore needs `--allow-incomplete` |
| It did not mention a damaged copy beside two intact ones | It lists each defect | None |

**Tests.** `BackupContinuityTest.verifierNoticesTheDeletionOfTheNewestPointOfAStoppedBackup`, and in `DirectoryRestoreTest`, `copiesWithoutTheEndOfTheirLogsNeedTheOperatorsConsent` and
`twoCopiesWithoutLogSegmentsOrAStoreAreIncomplete`.

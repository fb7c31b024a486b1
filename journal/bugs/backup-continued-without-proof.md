# A copy continued a point that listed none of its members

**Found by** reviews of [the check of data directories](cluster-copy-writes-into-archive.md).

**Cause.** The check was off if the last point listed no present member, or if a member reported no directory. A copy then added points that counted as the original's.

**Fix.** Only a listed directory lets a cluster continue a point; otherwise it needs `backup stop` and `backup start`. Both exceptions are deleted. One of them had covered a first point that listed a single member,
so no point is now written before two have answered. Release 0.4.0 lists the directories, so its backup continues through a rolling upgrade. An archive whose last point is from 0.3.0 needs the two commands.

**Tests.** `CopyBeforeUpgradeTest.pointThatListsNoMemberIsContinuedOnlyAfterARestartOfTheBackup` and `backupContinuesThroughTheUpgrade`, and `BackupContinuityTest.backupContinuesAfterTheReplacementOfTheOnlyMemberThatHasAnswered`.

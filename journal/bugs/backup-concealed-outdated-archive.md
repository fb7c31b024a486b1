# A running backup concealed that its archive had returned to an earlier state

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a file server had failed over to a lagging replica, the backup used the lost points' numbers again. `backup verify` called the archive intact, and a restore to a time among those points returned older data.

**Cause.** Only the archive's own object `last-point` recorded the highest number, and it was outdated too.

**Fix.** The coordinator also stores each point's number in the metadata, and never uses it again under that `backupId`. The missing numbers make `backup verify` and a restore report the loss.
Keeping the number in memory was rejected, because a failure of the file server can come with a restart. `backup stop` forgets it, since the next archive may be a new one.

**Cost.** One small value in a metadata write for each point.

**Test.** `BackupContinuityTest.pointsThatAnOutdatedArchiveLacksStayMissing`.

**A regression of the fix (open).** An independent model tester found that `changes --after` refuses each position in the first point after the missing ones, because it needs a point with the preceding number. It omits nothing.
An attempt began at the last unexpired point before them (5bd675f8). With it, 53 of 15,000 random seeds failed `ReadableFeed`, so it was undone.
`HistoryReaderTest.resumedReaderContinuesInTheFirstPointAfterMissingPoints` is expected to fail.

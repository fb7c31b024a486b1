# The feed misjudged an archive that was absent or replaced

**Found by** two independent model testers, and by a model's review.

**Symptom.** `changes --follow` exited after 0.6 s of errors from S3, but stayed silent for good after a lost archive was started again. By the code, an unmount could also print a `gap` for archived writes.

**Cause.** It listed only higher point numbers, and a new archive starts at 1. It retried nothing, and took an empty listing of segments as evidence.

**Fix.** Each poll requires the last point, unless that has expired. Damage ends the command. Any other failure of the archive is reported once and retried, from the first undelivered write. A gap needs a second listing,
between two reads of the point.

**Cost.** A consumer that must notice an outage has to watch the standard error, or the times of the lines.

**Tests.** `HistoryReaderTest.readerFailsInAnArchiveThatWasStartedAgain` and `readerContinuesAfterAnUnmount`, `WriteFeedTest.unmountedArchiveIsNoGap` and `failedReadContinuesWithTheFirstUndeliveredWrite`,
`PlayerRestoreSafetyTest.followingFeedWaitsForAnUnavailableArchive`.

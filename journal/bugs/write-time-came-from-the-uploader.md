# A player's restore dated each write by when its uploader saw it

**Found by** two independent model testers, of the backup and of a review's leads.

**Symptom.** After a move or a follower's restart, `backup restore --tag` exited with 0 and dropped a purchase from 5 to 40 s before `--time`. With one follower's clock two minutes slow, it kept a
later deletion, and `changes --since` omitted that write.

**Cause.** The log had no times. A segment's time was the uploader's clock when it learned of the commit, which for a move's target or a restarted member is the time of the replay.

**Fix.** From format level 5 on, the primary puts a time into the write's payload, which moves and the archive copy unchanged. It is the time that
[a majority of the members' clocks](later-of-two-clocks-misdates-writes.md) decides. A primary without such a majority logs none. Readers ignore the uploader's time. A write without a time lies between the restore points around it, and a player's
restore refuses a time between those if the write is of its tag.

Rejected before they were built: the median of the members alone lags by the delay of their readings, and is the earlier of two while a member is down. A time entry every 10 ms does not travel with a move.

**Cost.** 8 bytes for each write, in the log and before compression in the archive. Below level 5, the event loop encodes a worker's write once more. For earlier writes, the operator must choose the time of a point,
and `--since` prints up to one interval more. `CommitTimes` stays, because the commands of 0.3.0 read its times during a rolling upgrade.

**Tests.** `ArchivedTimeTest`, `TagHistoryTest.timeInTheLogDecidesEachWrite` and `writeWithoutATimeIsDecidedOnlyByThePointsAroundIt`, `HistoryReaderTest.writeWithoutATimeMayBeSinceAnyTimeBeforeItsPoint`.

# One damaged file at a power loss needs a forced recovery

**Found by** the independent check, with `--faults damage --seed 1606 --shards 6`. [Continuity records](../continuity-record.md) and a second copy of each state file have since closed it for state files, and for a log with permanent records. A damaged log with the default records is still open.

**Symptom.** One bit of a follower's `lineage` file was flipped, and all three members restarted. That member quarantined its files, and the group had no primary. Commit 48bf49c7 resumed.

**Cause.** A member with a damaged log or state file becomes blank, and a [blank member confirms no log](blank-member-votes.md).

**Options.** None was built.

| Option | Objection |
|---|---|
| Count the blank member again | That is the rule which lost writes |
| Correct one bit from the checksum | Other damage could be corrected wrongly, and go undetected |
| A second copy of each state file | Covers no log. The previous release would update only one copy, so an outdated one must be recognized after a rollback. |
| Report the quarantined log's end in the fence reply | The most promising. It needs an intact member file, and a proof that the damage does not hide the log's last batch. |

A second look at the last option found that it closes only part of the bug. The quarantined log would count as a third unproven log that is never appointed. It confirms a primary only if it is not ahead of both others, and a power
loss under load often leaves the last batch on one disk. That run has the inputs of one in which the batch had committed and its second holder is on an old disk. The same holds if the damage hides the log's end.
For the remaining runs, the heartbeat, the confirmation and the appointment would all have to trust values read from a damaged directory. That was not built.

`group resume` and `group recover` keep every write if the other two disks are current.

**Test.** `LostDiskTest.groupResumesAfterAPowerLossThatRevealsADamagedFile`. Its variant without permanent records is expected to fail.

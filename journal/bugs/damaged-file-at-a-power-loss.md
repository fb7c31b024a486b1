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

`group recover` keeps every write if the other two disks are current.

**Test.** `LostDiskTest.groupResumesAfterAPowerLossThatRevealsADamagedFile`. Its variant without permanent records is expected to fail.

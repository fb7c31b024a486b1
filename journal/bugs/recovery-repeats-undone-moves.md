# A forced recovery took a healthy group's shard

An independent tester of the restore started a group that had been added and drained after the backup, without `cluster restore`. The next
forced recovery gave shard 0 to the owner that this group remembered. The true owner was not fenced, and lost an acknowledged write.

## Cause

The plan took the highest generation that any group reported. Heartbeats already ignored the route of a third group.

## Fix

The plan applies the rule of the heartbeats. Its one exception is a known owner that is being recovered, and may have lost its handoff. The
reported owner must then not contradict the route.

## Cost and remainder

None in speed or format. Such a group still ignores a move of that shard below the generation that it remembers, until its directories are
emptied. The source keeps serving.

`AbandonedHistoryCases.forcedRecoveryDoesNotRepeatTheUndoneMovesOfAnEmptyLaterGroup` shows the fix.

# A checkpoint trusted a single store

**Found by** the open cases of [the marks after a scrub](stopped-archive-misses-difference.md).

**Cause.** The backup published one member's rows, and retracted them after a scrub. That needs a week, and an archive that the cluster still knows and reaches.

**Fix.** From format level 6, a second member hashes its own rows at the same log entry, and only equal digests complete a checkpoint. The uploader hashes the rows that it writes. After a difference, the other two pairs try, and the shard is scrubbed within 10 s.

| Option for equal sequences | Why not |
|---|---|
| Two snapshots at the same time, repeated until their sequences match | They never do in a busy shard |
| A scrub with each checkpoint | It needs all three members, verifies every file too, and ends any other scrub of the group |
| A second member compares its rows with the archive's | It downloads each checkpoint, and replays segments |
| Digests without the rows that changed between two snapshots | A change patches a row, so a wrong one would survive |

**Cost.** A second member reads and hashes the shard at `--checkpoint-rate`. One log entry and two more round trips for each checkpoint: the first backup of 256 empty shards in one group took 5.1 s instead of 2.9 s (one run each, on three busy cores). A shard with one intact store gets no checkpoint until its repair.

**Limit.** An archive that exists already, or that two equally wrong stores have confirmed, has the same objects as a correct one, and a restore reads nothing else. If the cluster does not know or reach it, nothing can mark it.

**Tests.** `ConfirmedCheckpointTest`, the invariant `ConfirmedCheckpoint`, and `OutvotedPointRestoreTest.backupStartMarksThePointsOfAnArchiveThatTheClusterHasNotListed` for the limit's procedure.

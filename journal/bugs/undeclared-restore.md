# A restore without `cluster restore` reused key versions

Two independent model testers showed it with the previous release's procedure, which has no such step. A purchase with an undone write's token
and key version left gold at -895. Directories from after the backup could also undo new writes, through the higher generations of their moves.

## Cause

Restored files equal those of a stopped cluster, so only the operator's command started a new history.

## Fix

Every appointment with fewer than two verified logs counts as a possible restore. Its `TermBegin` gives each shard the clock's bound for sequences.
Before the shard's next client write or move, the primary logs a **restart skip** to that bound: a write without changes that names its predecessor.
Tokens in the gap get `BADTOKEN`. Earlier tokens and versions do not change, and a running move streams the skip like any write.

The gaps also order two owners of one shard. If one has skipped the sequence at which the other continued, it is the restored one and has been used
since. It wins whatever the generations are, also on rebuilt coordinators.

| Rejected | Reason |
|---|---|
| A forced recovery at each start | It ends the moves, and surveys every node |
| Skipping at once, in every shard | A gap would not prove use. One group's old disks beside rebuilt coordinators would then take a shard from its live owner |
| Advancing generations to the clock | A forced recovery could take an uncommitted generation for the newest owner |
| Small random gaps, which keep tokens short | A billion undone writes would cover too much of a 35-bit range |

The first version stalled a move off full volumes, because followers without space refused the skip. They now accept it like a control entry.

## Cost

- Format level 3, which also covers a pool's initial sequence. That field was first added at level 2, although the previous release skips it.
- After a restart, a written shard's sequences have 16 digits, so a token holds about 40 shards instead of 60 to 90. A dropped shard's next read is fresh.
- Each such shard keeps one range of about 30 bytes for each restart.

## What cannot be fixed

| Case | Reason |
|---|---|
| A backup at format level 2 needs `cluster restore`, if no router has kept running | Its start equals a restart during an upgrade, which must store nothing that prevents the rollback |
| Later directories of a listed group claim a shard that the restored owner has not written or moved | The files equal those after a move whose source and coordinators returned to old disks. Refusing the claim would lose acknowledged writes there; accepting it loses none |

[A later group beside empty coordinators](later-group-after-rebuild.md) was listed here too, wrongly.

`RestartSkipTest`, `AbandonedHistoryTest`, `PoolAfterRestoreTest` and `FormatLevel2RestoreTest` show it, with `tools/mutants/restart_skips.toml`.

# Repair per shard

## Problem

A failed checksum anywhere made a node quarantine all its files and restart blank. A rebuild reads every file of its source, so it is
the operation most likely to meet old damage. With one flipped bit on the primary, rebuilding another member left two blank members,
and the group needed a forced recovery although an intact copy of everything existed.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How is damage remembered? | A flag in memory; a state file; quarantining the store at once | The quarantine. A missing store must count as damage anyway, so a restart needs nothing else. With a flag, a restart would serve an outvoted store again. The cost: a shard with one bad block on all three members is wholly unavailable |
| What stands for the shard meanwhile? | No replica; a replica without rows | A replica that only counts sequences. Moves and heartbeats read sequences in many places, and a damaged primary can then still finish a handoff |
| Which copy is accepted? | Any that the retained log continues; only one with all writes committed when the repair began | The second. It needs no map from sequences to log indexes. A lagging peer reaches that sequence from the damaged member's log, so the first option would help only a group without a primary |
| How does the copy catch up? | Stop commits until it is installed; replay the log beside them | The replay. 24 GB take four minutes at 100 MB/s, and the other shards must not wait for that |
| How do snapshots get stores? | Their own request to the primary; the repair's request | The repair's, which replaced two messages. The primary still keeps the snapshot's stores open, since a new snapshot would copy every store again |
| How does the primary learn of a follower's damage? | A field in each acknowledgement; separate reports | Reports, once a second between all members and at once after damage. They add nothing to the write path, and a new primary already knows about a member that is down |

## What went wrong

- A replica without rows is in no set of open stores, so the end of a term did not discard its uncommitted sequences. The repair then
  waited for a sequence that never committed. 2,000 random seeds with 11,120 damaged stores missed it, because their final writes pass
  that sequence. Reading the code found it; a scripted test with an idle shard now covers it.
- The two mutants that discard log on a damaged member survived at first. The dead replica's last unflushed index held the log by accident,
  but would not have after a restart. It is now cleared, so that one rule does the work.

## Left open

- A switchover restarts a running snapshot, so damage that a rebuild finds on the primary costs the stores copied so far.
- A store is quarantined only after its last read has returned, so a read that hangs for good blocks that repair.

[rebuilds.md](rebuilds.md) and [watchdog.md](watchdog.md) took these up.

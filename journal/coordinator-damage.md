# Damaged and foreign coordinator metadata

## Problem

Until the commit set, old metadata cost only time, because the groups repaired it. Now the appointed term must never go back. Three
faults were known at 9a8acca, and reading ZooKeeper 3.9.6 showed five more of the same kinds:

| Fault | Cause | Seen |
|---|---|---|
| One flipped bit in an older log: old metadata is served, or the member never starts | `FileTxnIterator.next` takes a wrong end marker or length for the end of the file, and continues with the next file | Both reproduced |
| A volume of an earlier installation replaces everyone's metadata | The election compares only epochs and transaction IDs | Reproduced |
| A power loss quarantines intact files | A transaction of a new epoch is durable before the epoch file's rename. `Learner.syncWithLeader` also stores the history before the epoch, so a kill suffices | Reproduced by reverting the file |
| One flipped bit in the **last** log: the member votes with a shorter log, and forms a quorum with an outdated member | The same end-of-file rule | Reproduced |
| A damaged snapshot is skipped, although the older one lacks what a leader had sent | `FileSnap.deserialize` | From reading |
| A flipped digit in an epoch file | No checksum | From reading |
| A leader sends a follower a damaged log from before its snapshot | `getProposalsFromTxnLog`; no start reads those logs | From reading |
| A power loss undoes a truncation, so an uncommitted transaction is replayed | `FileTxnLog.truncate` syncs nothing | From reading |

## Detecting a gap

| Option | Result |
|---|---|
| Require consecutive transaction IDs | Misses the end of an epoch and the end of the log |
| ZooKeeper's tree digest | Finds a gap only if a transaction follows it, and is off while a fuzzy snapshot is replayed |
| Require zeros after each log's last valid record | A torn write leaves the same bytes, so a power loss would quarantine intact members. It misses a deleted file |
| A checksummed file with the last durable ID of each epoch, the snapshot and both epochs, written before each acknowledgement | Chosen, with the first option. It costs one more sync for each metadata write, three instead of two |

`DatabaseRecoveryTest` flips bits throughout every file, truncates each and deletes each: the member then holds everything or nothing.
Leaders no longer send old logs; the metadata is small, so a snapshot costs little.

## Recognizing another cluster

The design names the cluster ID. The creation time of the metadata's parent node serves better: it exists in format 1, needs no decoding,
and also tells the old volume of rebuilt coordinators from the new ones, whose cluster ID is equal. A member with data starts ZooKeeper only
when a quorum reports the same value. Waiting for that costs nothing, because it could not form a quorum sooner. One case is slower than
before: a member that has been down since before the first metadata entry needs both others to restore it.

A directory that is restored whole from an old copy of the same installation is not detected. With one other outdated member it can
form a quorum.

## What a second reading found

| Fault | Seen | Fix |
|---|---|---|
| A power loss that keeps a record's end but not its middle, or a new log's length but not its header, quarantines an intact member. All three write the same record at the same time | Both reproduced on files | `TornLogTail` cuts the newest log, but only after the recorded progress |
| A server that wins an election writes a snapshot with uncommitted transactions, and loads it again after a truncation | Reproduced on files | The truncation deletes later snapshots |
| ZooKeeper shortens a log before it deletes the later ones, so a kill leaves a gap | From reading | Delete first, newest first |
| ZooKeeper takes `snapshot.N.tmp` for a snapshot, and later overwrites it in place | From reading | A start deletes it |
| After a kill around the first entry, one member has it, one has only its parent node, and the third is empty. No two agree, so all wait forever | From reading | Compare the parent's creation time also without entries |

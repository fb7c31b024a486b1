# A directory from after the backup undid writes of the restored cluster

An independent model tester of the operator's tools restored a backup, wrote 100 keys, and then started a node that had joined after the
backup. A later member undid all 100 writes, and a later group 25.

## Cause

The coordinators treat their metadata as a cache, which any directory with a higher term, list version or generation repairs. After a
restore, the abandoned history has exactly those higher numbers.

## Fix

| Rule | Closes |
|---|---|
| Only a listed disk, or a joined process with a listed node ID, repairs a group's record | A later member, even one that starts first |
| A term that is allocated while no member is verified advances to the Unix time in seconds. The skipped terms are stored, and a log that ends in one is refused | A later directory with a listed node ID and disk ID |
| An unknown group that stores shards is added only if some shard has no confirmed owner, or a move names the group | A later group |
| Only a shard's known owner, or a group that serves the shard, changes its route | An empty later group, which remembers undone moves |

None needs a step by the operator. Refusing whatever is "ahead of a confirmed group" was rejected: both histories count on from the same
term, so the later directory need not be ahead. A wrong clock only disables the second rule; terms still increase.

## Cost and remainder

- Terms have ten digits after a group's first full restart.
- Coordinators that are rolled back alone must be emptied if every group or member that they know has since been retired.
- Rebuilt coordinators know neither the skipped terms nor the owners. After `cluster restore`, the restored history still wins by its higher
  generations and list versions. Without that step, a later directory that was never emptied looks like the result of a move or
  replacement that the other disks have missed.

`AbandonedHistoryTest` shows each rule, and `tools/mutants/restore.toml` removes each.

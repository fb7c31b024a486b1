# A pool that was added again after a restore reused key versions

An independent tester of the restore added a pool after a backup, wrote, restored, and added the pool again. The lost gold=1000 and the
new gold=5 both had version 1, and the lost write's token read 5.

## Cause

The restore skipped sequences only for the shards of the backup. Later shards began at 0.

## Fix

In a restored cluster, an accepted pool begins at the clock's bound for sequences, with a lost range below it. The coordinator recognizes
such a cluster by its generations, which survive the loss of the metadata.

## Cost

The pool's token entries are as long as those of the restored shards. Commit 48bf49c7 ignores the new field, so in a restored cluster
`pool add` waits until the members are upgraded, and they cannot be rolled back afterwards.

`PoolAfterRestoreTest` shows it.

# An undone copy with a higher skip displaced the restored owner

An independent model tester of the restart skips found it, with two restores in turn and with a slow clock.

**Cause.** The first version let the clocks decide between any two diverged histories of a shard.

**Fix.** An owner from the stored map keeps a shard that it has used. The clocks decide only against an owner that nothing but its own report supports,
as after a loss of the metadata.

**Cost.** None. **Test.** `AbandonedHistoryTest.restoredOwnerKeepsItsShardAlthoughItsClockIsBehind`.

# A watch ignored a restart skip

**Found by** a model's review of the restart skips, and reproduced in the simulator.

**Symptom.** Old disks of two members and the coordinators undid a write of 1,000 gold that a watcher had read. The third member, which had kept running, became the primary, and ran that watcher's `EXEC` on 100 gold.

**Cause.** Only control entries gave a replica its skipped ranges, and a restart skip is a write. After a restore, the [age of the process](watch-across-restore.md) hides that.

**Fix.** The replica gets the range when the skip is appended, and again when it commits. A watch above the shard's sequence fails too, which covers a read-only transaction before the skip.

**Cost.** None. **Test.** `WatchAcrossRestartSkipTest`.

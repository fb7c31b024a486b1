# A node on a full volume hung while it closed its stores

**Found by** `check-promises local --seed 1601 --shards 6 --full-disks`, which a model ran.

**Symptom.** A flush met a full volume, and the node began its restart. The close did not end although space returned, and the process exited after 60 s.

**Cause.** That run has no stack trace. A loop that fills small volumes and closes their stores hung within ten closes, twice, and its native stacks show a deadlock in RocksDB.
All stores share one `SstFileManager`, whose recovery thread polls every 5 s while its list of failed stores is not empty. Closing the failed store empties the list. If another
store's flush fails before the next poll, it adds itself and joins that thread while it holds its own mutex. The thread then needs this mutex, and no flush of the process ends again.

**First fix.** The disk ended the work of all stores before it closed the first. The deadlock remained if an open disk deleted the only failed store, and another failed within 5 s.

**Fix.** An event listener refuses RocksDB's automatic recovery, so that thread never starts. Compactions are retried every second without it, and a failed flush restarts the node as before. That removed the first
fix, the [registration of a permanent directory](compaction-after-full-volume.md), and a special case for a clock that steps back.

| Rejected | Reason |
|---|---|
| Keep the failed instance open | It would hold its deleted files, and could write into a new store at the same path |
| Pause all flushes for over 5 s after such a close | It relies on the thread's timing |
| One file manager for each store | One more thread for each, and no shared limit |

**Cost.** The Java binding prints an `IllegalArgumentException` to the standard error for each failed flush, because it lacks that error's reason. The callback's result is then false too.

**Tests.** `FullVolumeCloseTest`, and `FullVolumeDeletionTest` in a child process. They have no mutant, because the deadlock also blocks the exit of the test's JVM.

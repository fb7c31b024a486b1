# A node on a full volume hung while it closed its stores

**Found by** `check-promises local --seed 1601 --shards 6 --full-disks`, which a model ran.

**Symptom.** A flush met a full volume, and the node began its restart. The close did not end although space returned, and the process exited after 60 s.

**Cause.** That run has no stack trace. A loop that fills small volumes and closes their stores hung within ten closes, twice, and its native stacks show a deadlock in RocksDB.
All stores share one `SstFileManager`, whose recovery thread polls every 5 s while its list of failed stores is not empty. Closing the failed store empties the list. If another
store's flush fails before the next poll, it adds itself and joins that thread while it holds its own mutex. The thread then needs this mutex, and no flush of the process ends again.

**Fix.** The disk ends the calls and the background work of all stores before it closes the first. The loop then completed 33 closes. The original run was not repeated.

**Not fixed.** If an open disk closes and deletes the only failed store, and another fails within 5 s, that flush blocks in RocksDB. It was still blocked 12 s after space returned.
The watchdog should then end the process; that was not tried on a whole node.

**Test.** `FullVolumeCloseTest`. It has no mutant, because the deadlock also blocks the exit of the test's JVM.
`FullVolumeDeletionTest.flushEndsAfterTheDeletionOfAStoreWhoseFlushFailed` is expected to fail, in a child process that it kills. It passes if the failed stores stay open.

# A write stall after a full volume restarts the node

**Found by** an independent model tester of the fixes for full volumes. It was a regression of [the fix for RocksDB's deadlock](close-deadlock-on-full-volume.md).

**Symptom.** Another program filled the volume for 0.5 s during a compaction. Fifteen seconds later, a burst of writes on a disk whose table files took 500 ms to sync made RocksDB stop writes.
All three members restarted within 40 ms, each with over 180 of 512 MiB free, in 2 of 2 runs. No data was lost, and the router hid the restarts. Without the fill, and on 0.3.0, no node restarted.

**Cause.** `RocksEventListener.onErrorRecoveryBegin` declines the automatic recovery, so nothing clears the compaction's error. In RocksDB 11.8.1, `DBImpl::DelayWrite` then returns `Incomplete`
with that error instead of waiting. No other reader of that error acts on a soft one.

**Fix.** `StoreWriter` repeats such a write every millisecond. It has had no effect, and flushes and compactions still run. A failed flush returns `IOError`, and still restarts the node.
Another tester found that a purge's deletions bypassed that repetition (1 of 5 runs), so they now use it too.

**Rejected.** `Resume` does nothing for a soft error, and the Java binding lacks it.

**Test.** `BackgroundWorkTest.stoppedWriteWaitsAfterACompactionHasMetAFullVolume`.

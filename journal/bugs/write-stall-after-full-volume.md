# A write stall after a full volume restarts the node

**Found by** an independent model tester of the fixes for full volumes. It is open, and a regression of [the fix for RocksDB's deadlock](close-deadlock-on-full-volume.md).

**Symptom.** Another program filled the volume for 0.5 s during a compaction. Fifteen seconds later, a burst of writes on a disk whose table files took 500 ms to sync made RocksDB stop writes.
All three members restarted within 40 ms, each with over 180 of 512 MiB free, in 2 of 2 runs. No data was lost, and the router hid the restarts. Without the fill, and on 0.3.0, no node restarted.

**Probable cause.** `RocksEventListener.onErrorRecoveryBegin` declines the automatic recovery, so nothing clears the compaction's error. RocksDB then fails a stopped write with that error instead of waiting.

**Not tried.** Calling `resume()` once there is space, or repeating a write that fails with `Incomplete`. The earlier fix stays, because a deadlocked node does not restart by itself. There is no test yet.

# A read of receipts left its snapshot open on a damaged store

**Found by** the simulator, with seed 9200453 at 1b4d340d.

**Symptom.** A store was closed with an open snapshot. A real store releases it on closing, but the simulated one fails the run.

**Cause.** `ReceiptService.readRows` closed the snapshot in the task that reads it. That task does not run if the store is damaged by then.

**Fix.** If the read has no result, a separate task closes the snapshot before the store is released. The scrub, the backup and the write-back already close theirs.

**Test.** `ReceiptReadDamageTest`.

# `changes` ran out of heap on one write within the limits

**Found by** an independent model tester of the clients.

**Symptom.** After an `MSET` of two zero-padded values of 8 MiB with one character above U+00FF, `changes` ended with `OutOfMemoryError` at that write, every time. So did that player's restore.

**Cause.** The line has 100 million characters, and both commands held several copies of it as strings.

**Fix.** They write JSON in parts, and the restore copies its lists from their temporary files without reading a whole line.

**Test.** `LargeWriteHistoryTest`.

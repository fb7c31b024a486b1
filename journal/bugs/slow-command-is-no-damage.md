# A slow command is no evidence of damage

**Found by** an independent tester of the storage node's data path. A read-only `TXN` of 7,000 `SCAN` steps with a backtracking pattern ended all
three members after 60 s. After its repetition, each quarantined its intact store, and the shard had no usable copy.

**Cause.** When the watchdog ended a process, `ReadHangs` marked whichever store the thread was reading at that moment, although that read was
20 ms old. A scan's visitor, which is the command's own code, also counted as part of the read.

**Fix.** A store is marked only if one call of it has lasted 30 s, half of the watchdog's timeout. Each step of a scan is one call, and the
visitor runs between calls. [Progress reports](../command-time-and-memory.md) keep such a command from reaching the watchdog at all.

**Cost.** Two map operations and one clock reading for each scanned row. A store that is slow, but whose calls return, is not repaired.

**Test.** `ReadHangTest`, with the mutants `BlameStoreForSlowTask` and `BlameStoreForVisitor`. Its former cases used a blocked visitor as the hang,
which was the bug itself. They now block a real file read with a named pipe, and assert the same outcomes.

# A copy with a truncated log counted as complete

**Found by** an independent model tester of migrations and restores.

**Symptom.** One member's copy ended early in its last used log segment, and the other copied member had lagged. `backup inspect` called the backup complete.
Its restore had 1,500 of 1,800 keys, or, if the copy had `last-blocks`, the node quarantined its directory at the start.

**Cause.** The inspection had its own, weaker validation, which did not apply the block copies. Neither it nor a start compared a segment's size with the capacity in its header,
so both took a truncation for a torn tail.

**Fix.** Both call `LogRecovery.validateLog`; the inspection keeps restored blocks in memory. A segment below its capacity is damage, because it gets its name only after that
capacity is durable. So is a log that ends before both block copies, of which only the later can be of a torn batch. Only the inspection
also refuses a log that lacks their segment: the first version refused that at a start too, and `PowerLossTest` showed that both copies can be of a released segment. From format level 3, a copy
without a whole `last-blocks` has a defect.

**Cost.** A node that starts on a truncated log now quarantines its directory and is rebuilt. Before, it served as a member with an old disk.

**Test.** `LogInspectionTest` and `DirectoryRestoreTest.copyThatEndsEarlyIsADefect`.

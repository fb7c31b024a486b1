# A forced recovery ignored the log of an aborted move

**Found by** the simulator's `SurvivingWriteIsKept`, in one seed of an intermediate build, and then scripted. A shard's owner lost all disks during a move
back to its former owner. That group had lost the imported store, but still had its earlier store and a log that continued it. The recovery dropped the logged writes.

**Cause.** Only the new primary of the recovered group replayed its log into an older store.

**Fix.** Every surveyed node first replays its committed log into such a store, as far as the sequences are contiguous. If the best store is in a
third group, a member whose log went further first copies it. Its generation and skipped ranges must be known to the coordinator, because the log of a group from after a restored backup has undone writes.

An independent model tester found two mistakes in that (`FormerOwnerLogTest`). Two recoveries cancelled each other's fetch on one member; the running fetch now ends first.
The copy lacked the writes in its holder's log, which left a gap; a certain log now takes effect before the copy. An uncertain one still cannot.

**Cost.** One pass over that node's log and one copy, only in this case. If the log has a gap, up to three members copy the store in vain.

**Tests.** `RecoveryDuringMoveTest.logOfAnAbortedMoveContinuesAnEarlierStoreOfItsTarget` and `logOfAnAbortedMoveContinuesAStoreOfAThirdGroup`.
[unproven-log-tail.md](../unproven-log-tail.md) continues with the uncertain log.

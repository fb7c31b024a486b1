# An inconsistent point had writes from after its time

**Found by** an independent model tester of the backup. Release 0.3.0 has the bug too.

**Symptom.** One group was down, and another was 40 ms from the coordinator. For a time 10 ms after a point's, `changes --since` omitted 8 or 9 later writes, and a player's restore kept
writes that began up to 29 ms after that time.

**Cause.** A point that is not consistent has the time of its pass's start, and each primary cuts when the request arrives. Both commands took all writes of that point as earlier than their time.

**Fix.** If the last point before the time is not consistent, they begin at the point before it, whose cut had ended by then (`PointName.findLastCutBy`). Each write's own time decides the rest.

A write without a time, as below format level 5, counts as no later than the next point, whose round began after this cut had ended. For the archive's last point, the bound is the pass's timeout of 1 s.

**Cost.** The commands read one more point. A player's restore refuses a time just after such a point if the preceding one has expired, or lacks the shard's checkpoint, or if the tag has a write without a time in it.

**Tests.** `TagHistoryTest.writeInAnInconsistentPointIsDecidedByItsOwnTime` and `writeWithoutATimeInAnInconsistentPointIsUndecidedJustAfterThatPoint`.

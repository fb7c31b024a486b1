# A move completed with the rows of an outvoted store

**Found by** an independent model tester of disk faults, from the code, and then scripted in the simulator. A move began during a scrub, and copied the
store that the scrub then outvoted. The move completed, so the target got the wrong rows.

**Cause.** Only a dispute aborted a move.

**Fix.** Any different digests between a move's start and its handoff abort it. The index of that result is a skippable field of the group state. A move
that precedes the scrub's result still copies wrong rows, because it compares no stores.

**Cost.** The move also aborts if it had copied a correct store. **Test.** `DisputedShardTest.moveAbortsIfAScrubOutvotesTheSourceOfItsCheckpoint`.

# In the feed, a participant's part of a trade preceded its home's

**Found by** two independent model testers, of the backup and of the operator's tools.

**Symptom.** The participant's line came first in every trade whose home had the higher shard ID.

**Cause.** `changes` printed each point shard by shard.

**Fix.** Before a participant's part, `PointMerger` advances the home's shard to the home's part. That order depends only on the archive, so a resumed feed repeats the point silently up to its position.
Positions now end in `:m`. One without that is of 0.3.0, and the rest of its point is printed in the former order, because the new one would skip lines.

The first attempt reworded the manual, which only weakened the promise. Giving the advanced lines the position of the waiting shard was rejected: a consumer that resumes often might never progress.

**Second fix.** If the home's group was down at a point, its part was not archived yet. In a point that is not consistent, a participant's shard now waits until the home's part is delivered, the home's
chain has grown in a later point, or a point is consistent. That depends on every point since the last consistent one, so a resumed feed replays from there.
Making the whole feed wait for a consistent point was rejected, because it would stop during each outage and during a backup's first checkpoints.
A tester showed that a later gap of a waiting shard swallowed its archived writes; those now precede the gap.

**Cost.** A home's segments may be read twice, and a resumption reads again from the last consistent point. A shard's lines are late while it waits; without `--follow`, the command then fails, or prints
them with `--allow-inconsistent`. The commands of 0.3.0 refuse the new positions.

**Tests.** `PointMergerTest`, `LateHomePartTest` and `WriteFeedTest.writesThatWereLeftInACursorPrecedeALaterGap`.

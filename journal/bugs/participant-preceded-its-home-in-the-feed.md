# In the feed, a participant's part of a trade preceded its home's

**Found by** two independent model testers, of the backup and of the operator's tools.

**Symptom.** The participant's line came first in every trade whose home had the higher shard ID.

**Cause.** `changes` printed each point shard by shard.

**Fix.** Before a participant's part, `PointMerger` advances the home's shard to the home's part. That order depends only on the archive, so a resumed feed repeats the point silently up to its position.
Positions now end in `:m`. One without that is of 0.3.0, and the rest of its point is printed in the former order, because the new one would skip lines.

The first attempt reworded the manual, which only weakened the promise. Giving the advanced lines the position of the waiting shard was rejected: a consumer that resumes often might never progress.

**Cost.** A home's segments may be read twice, and a resumption reads up to one point again. The commands of 0.3.0 refuse the new positions.

**Open.** If the home's group was down at a point, its part is not archived yet, and the participant's line still comes first.

**Test.** `PointMergerTest`.

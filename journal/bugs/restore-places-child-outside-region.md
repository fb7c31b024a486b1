# A restore wrote a bound pool's split shards to another region

Found by an independent model tester of the operator's tools. The members of another region downloaded a child of the pool's shard, which then moved back unnoticed.

**Cause.** The restore dealt the children to all groups in turn. Only root shards went through the pool's placement.

**Fix.** A child goes to one of the groups that were chosen for its pool.

**Cost.** None.

**Test.** `RestoredPoolPlacementTest`.

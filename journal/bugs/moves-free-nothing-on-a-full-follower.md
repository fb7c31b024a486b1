# Moves freed nothing on a follower that had stopped for lack of space

**Found by** an independent model tester.

**Symptom.** The follower kept the stores of shards that had moved, so the balancer kept moving shards away from its group.

**Cause.** A member learns of a move from the log, and this one had no space for the entries before it.

**Fix.** Such a follower asks for deletion grants, and deletes a store whose shard is intact on two members of another group. Both of its peers must have committed
more than it has logged, and no forced recovery may have given up a later write. The shard then counts as damaged until the follower reaches the move. A forced snapshot
was rejected: it would make the follower copy every other written shard, without the space for that.

**Cost.** `status` reports the shard as damaged on that follower until it has caught up.

**Test.** `DiskSpaceTest.moveFreesSpaceOnAFollowerThatHasStoppedFollowing` and `fullFollowerCatchesUpAfterItsShardHasMoved`; the mutant `DeleteOwnedStoreForSpace`.

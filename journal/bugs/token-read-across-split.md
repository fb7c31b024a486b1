# After a split, a token read on the parent missed the session's own write

**Found by** an independent model tester of splits, and an exhaustive model of entries in a design review, whose traces another model tester repeated.

**Symptom.** Through a router that had missed a split, `SESSION MGET`, a single `SESSION GET` after two retries, and `SCAN` or `MGET` in `CALL` returned data from before an acknowledged write.

**Cause.** The router listed the cases that need a fresh read, and the list was incomplete. One child's entry stood for the slots of its sibling, or unfolded the parent's.

**Fix.** It lists the case that does not. In `SESSION`, a token read needs an unfolded entry of the serving shard and none of a descendant. A `CALL` names no shard, so it needs a single slot.
The client records a read of several slots under one shard, so that reply folds its other entries. Making only reads of several slots fresh would have left the single `GET`.
A fold that evicts a child from a full token now drops the parent too.

**Cost.** Fresh reads on stale routers, and for each `CALL` that reads several slots and the session's next read of its other shards.

**Test.** `TokenEntriesTest`, `CallScenariosTest`, `SplitTokenTest`.

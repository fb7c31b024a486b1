# One failure at the start of a replacement needed a forced recovery

**Found by** a model's test that injects each single failure at each step of `node replace`.

**Symptom.** A running member was replaced, and the primary was lost before the new term began. The former member got its position back, but no primary was appointed.

**Cause.** A returning process always began a new, unverified incarnation, and no log excluded its position yet. That left one verified log.

**Fix.** The process keeps its incarnation if the replacement has had no effect: its disk is still listed, only the replacement and that node's join have changed the list,
and no member or router knows a later term. It also returns if the other follower and the elected coordinator fail before the spare has become a
[witness](host-crash-during-a-rebuild.md).

**Limit.** Old metadata hides the spare's commits from a follower that was cut off as the replacement began, if the primary and the spare are down and every router has
restarted. That was already so for a follower cut off just before the fence.

**Cost.** None. The return still takes 30 s.

**Test.** `ReplacementFaultMatrixTest`, and the mutants `KeepSupersededIncarnation` and `KeepIncarnationOnOldMetadata`. A sweep of 336 failure times under load passed too.

# A router without coordinators lost a shard of a removed group

Found by an independent model tester of moves. Every request for the shard got `TRYAGAIN`, although the router reached its new owner.

**Cause.** The router asked only the last known owner.

**Fix.** If that group is silent for 250 ms and there is no coordinator, `GroupProber` sends one member of each other group a write with generation 0. The
owner refuses it with its route, in earlier releases too. A read would not do, because its reply names no route. A group that the router has never heard
of is still not found.

**Cost.** One message for each such shard and group in 5 s.

**Test.** `RefusalTest.asksOtherGroupsForAShardWhoseGroupAndCoordinatorsAreGone`.

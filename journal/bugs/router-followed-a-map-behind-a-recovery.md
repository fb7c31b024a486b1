# A router followed old coordinators back behind a forced recovery

**Found by** a model's attempt to refute [the limit of returned coordinators](coordinator-returns-to-former-directory.md).

**Symptom.** Two members that a recovery had given up still ran, and the coordinators returned to disks from before it. A router that had served the recovered history then returned older values.

**Cause.** A router takes any route of a later election, because directories that are copied back take generations back.

**Fix.** Each map already has a time above that of every forced recovery. If it is below the highest one that the router has seen, a shard whose generation goes back gets no request until a route reaches the former generation.
The generation is the evidence, because the abandoned members can reach any term. Refusing every generation that goes back was rejected: a new coordinator's map can lack a move, and a healthy group would wait for it.

**Limit.** Without such a router, every process has the input of a restart of the coordinators beside a dead member, or of a partition from it. Two members must then commit without a third. That argument, seven attempts to refute it and the same behavior of etcd
are in the entry above. A router that knows only a later generation, from a member, has the input of a move that a new coordinator has yet to learn. Stopping the abandoned members is therefore a precondition of `group recover`.

**Tests.** `FormerCoordinatorHostsTest.routerThatHasSeenTheRecoveryRefusesTheFormerRoute`, and `twoMembersThatARecoveryHasGivenUpDoNotServeWithoutTheirRecords` for the precondition.

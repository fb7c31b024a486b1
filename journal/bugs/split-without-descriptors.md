# A split ended all three members for lack of file descriptors

**Found by** an independent model tester of splits.

**Symptom.** Near the descriptor limit, a split was accepted, the members exited with `Too many open files`, and none started again.

**Cause.** A split checked only disk space, although each child opens every table file of its parent again.

**Fix.** The command and the balancer pass the same check as a move, for both children, beside the running moves and the reserve.

A node whose limit is below what its stores need still refuses to start, and names the limit to set.

**Test.** `CapacityCheckTest.splitIsRefusedWhileAMemberLacksDescriptors`.

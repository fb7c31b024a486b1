# No failover completes beside a follower that has stopped for lack of space

**Found by** an independent model tester of the operator's tools.

**Symptom.** One follower's volume was full, the group took further writes, and the primary died. Reads then failed.

**Cause.** The new primary serves once its first entry has committed, and the remaining follower has no space for the entries before it.

**Fix.** None; it is a known issue. No write can reach two disks in that state. A read would need a primary that serves without a commit of its term, and that
cannot tell whether its last entries were acknowledged. Reads of shards without such entries could be safe, but that was not attempted.

**Test.** `DiskSpaceTest.groupAnswersReadsAfterAFailoverBesideAFollowerThatHasStoppedFollowing`, which is expected to fail.

# No failover completes beside a follower that has stopped for lack of space

**Found by** an independent model tester of the operator's tools.

**Symptom.** One follower's volume was full, the group took further writes, and the primary died. Reads then failed.

**Cause.** The new primary serves once its first entry has committed, and the remaining follower has no space for the entries before it.

**Fix.** The new primary's log has every commit. A shard without an entry after its commit index is therefore current. If the first commit takes 1 s, the primary answers
fresh reads of such shards, after the usual confirmation of its term by a follower. An inherited entry of a move, scrub, pool or recovery, or a pending restart skip, rules out every shard.

**Remainder.** No write can reach two disks in that state. A shard with an inherited write answers only token reads, because the primary cannot tell whether that write was
acknowledged: it may neither omit it, nor show what a later primary could drop. The shard's other keys could be read, but the check is not made by key.

**Cost.** Reads that cannot be answered are refused after 1 s instead of 3 s, and the router retries them.

**Test.** `DiskSpaceTest.groupAnswersReadsAfterAFailoverBesideAFollowerThatHasStoppedFollowing`, `ReadBeforeFirstCommitTest`, and the mutants in `inherited_entries.toml`.

# No failover completes beside a follower that has stopped for lack of space

**Found by** an independent model tester of the operator's tools.

**Symptom.** One follower's volume was full, the group took further writes, and the primary died. Reads then failed.

**Cause.** The new primary serves once its first entry has committed, and the remaining follower has no space for the entries before it.

**Fix.** The new primary's log has every commit. A shard without an entry after its commit index is therefore current. If the first commit takes 1 s, the primary answers
fresh reads of such shards, after the usual confirmation of its term by a follower. An inherited entry of a move, scrub, pool or recovery, or a pending restart skip, rules out every shard.

**Remainder.** No write can reach two disks in that state. A shard with an inherited write answers only token reads, because the primary cannot tell whether that write was
acknowledged: it may neither omit it, nor show what a later primary could drop.

A check by key alone is unsafe. The reply would give a new session an entry below the inherited write, and that session's next read, of the written key, would miss an acknowledged write (P5). The node cannot tell a
plain read from a session's first one. Marking the reply as a duplicate, which creates no entry, does not work: a router ignores that mark for a read, and a read-only trade drops it. A fix needs a new mark that every router path honors, and the router declares an outage for the whole shard.
`FullFollowerReadTest` has the expected failure, and the session that such a fix must not break.

**Cost.** Reads that cannot be answered are refused after 1 s instead of 3 s, and the router retries them.

**Test.** `DiskSpaceTest.groupAnswersReadsAfterAFailoverBesideAFollowerThatHasStoppedFollowing`, `ReadBeforeFirstCommitTest`, and the mutants in `inherited_entries.toml`.

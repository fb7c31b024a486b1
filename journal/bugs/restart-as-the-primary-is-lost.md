# A group waits if a follower restarts just as its primary is lost

**Found by** a model's review of the failover rules. It is open.

**Symptom.** The primary stays down, and one follower restarts before a new term has excluded it. The group has no primary until the lost one
returns or an operator runs `group recover`.

**Why no rule can appoint one.** A write commits on the primary and either follower. Suppose that it reached only the follower that restarts, and that
this one returns without its last batch: from an older image, or because one flipped bit made the batch look torn. Both followers and the coordinators
then have exactly the state that they would have without the write. Any rule that resumes the harmless schedule loses the write in this one, silently.
`CommitSetTest.exclusionEndsWithItsTerm` and `LostDiskTest` hold such writes.

Only a third durable record of each commit before its reply would separate the two, and one slow member would then delay every write.

`group recover` keeps every write if both disks are current.

**Test.** `FailoverLivenessTest.followersResumeIfOneRestartsWhenThePrimaryIsLost`, an expected failure.

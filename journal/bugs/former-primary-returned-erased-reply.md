# A former primary returned an erased player's stored reply

**Found by** an independent model tester of the core.

**Symptom.** A primary was cut off together with a router, and `ERASETAG` was acknowledged on the other side. A repetition of an earlier request ID through that router still got the stored reply of `GETSET`, which was the erased value.

**Cause.** A write proves the primary's term by committing its entry. A result without an entry was sent without any proof, on the assumption that a stored reply never changes. An erasure changes it.
A duplicate that joined a waiting original had the same gap, because the acknowledgement that commits the original can be older than the duplicate.

**Fix.** `PendingReplies` passes both to `ReadConfirmations`, and sends the reply once a follower has confirmed the term. If the term ends first, the result is discarded and the request is dispatched again.
Two designs were rejected without a trial: an empty log entry needs an `fsync` and disk space, and confirming before a second execution repeats a large write's work.

**Cost.** One round trip to a follower, shared with fresh reads, for each duplicate and each write that logs nothing. A primary without a reachable follower no longer answers them. No format or protocol changes.

**Test.** `ErasedReplyOnFormerPrimaryTest`.

# A child kept its sibling's decisions

**Symptom.** Seed 3101228 of commit 79e956b2 ended with transaction rows on a primary, which reported none of them to a router.

**Wrong guesses.** A lost report, and the write hold of a discarded `Split`, which the same run also had on another shard. No transaction was unresolved: the rows
were decisions of a sibling's slots, which that sibling had long deleted.

**Cause.** A primary found the trim complete in its *appended* state, and remembered that. It lost its term, the last steps were discarded, and it was appointed
again before another primary had repeated them. The foreign rows then stayed until the next failover. They cost only space.

**Fix.** The flag ends with the term, together with the uncommitted writes.

**Test.** `SplitTest.primaryWhoseTrimWasDiscardedRepeatsItInItsNextTerm`.

## The same symptom on a move's target

Seed 4214148 of commit 12ccd9a3 kept such rows in the copy of an aborted move. The target had missed the abort, the source had split the shard, and all of its
addresses had changed. The coordinator ignored reports of a split shard, so it never sent the target the new addresses. It now does (`ChangedMemberTest`).

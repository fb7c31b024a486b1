# Slow syncs on both followers caused endless failovers

**Found by** an independent model tester of replication, on real processes.

**Symptom.** With syncs of 3 s on both followers, a group had 18 terms in a minute, and fresh reads failed for 51 s of it.

**Cause.** Every commit stall of 2.5 s was blamed on the primary.

**Fix.** A stall is ignored while both followers have received the next entry and have not synced it. Testing only for unsynced entries would hide a
hung primary under load.

In a new term, that entry is the term's first. The first version missed this, as an independent model tester showed with one restart.
That schedule had two more causes. A slow member that had become the primary was replaced, although its successor needed a slow disk too. And a follower
with a full send window had not received the next entry, because it was still syncing earlier ones. A stall is therefore ignored while any two members
have unsynced entries up to the next commit.

**Cost.** None.

**Test.** `FailoverLivenessTest.slowSyncsOfBothFollowersCauseNoFailover` and `slowSyncsOfTwoMembersDoNotEndEveryNewTerm`.

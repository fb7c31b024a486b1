# A follower whose disk hung was never excluded

**Found by** an independent model tester of client histories, on real processes.

**Symptom.** A follower's syncs hung. When the primary restarted 20 s later, the group got no primary.

**Cause.** The follower kept sending acknowledgements, so it was not silent. It could not answer a fence, which needs a sync.

**Fix.** The primary also excludes a follower that has not synced a committed entry for 10 s. The 2 s of a silent follower would exclude one in every
lag spike.

The other follower must be fast: an independent model tester showed that two slow ones otherwise cause a new term every 10 s.

**Cost.** If the other follower fails while such a follower is excluded, commits wait for a new term.

**Test.** `FailoverLivenessTest.primaryRestartsBesideAFollowerWhoseDiskHangs`.

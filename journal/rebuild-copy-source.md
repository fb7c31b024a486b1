# A rebuild copied the untrusted store

**Found by** an independent model tester of the retention of stores.

**Symptom.** An operator who followed the runbook for replicas that differ got two copies of the wrong store.

**Cause.** The installation of a snapshot asked the peers in the order of the membership.

**Fix.** It asks the other follower first. It still falls back to the primary, so each copy logs its source, and the runbook checks that line.

**Test.** `ScrubTest.rebuildCopiesTheStoreOfTheOtherFollower`. It also passes without the fix; only a run with real processes showed the difference.

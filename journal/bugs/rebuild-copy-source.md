# A rebuild copied the untrusted store

**Found by** an independent model tester of the retention of stores.

**Symptom.** An operator who followed the runbook for replicas that differ got two copies of the wrong store.

**Cause.** The installation of a snapshot asked the peers in the order of the membership.

**Fix.** It asks the other follower first. It still falls back to the primary, so each copy logs its source, and the runbook checks that line.

**Test.** `ScrubTest.rebuildCopiesTheStoreOfTheOtherFollower`. It drops the peers' reports, because the simulator otherwise delivers them before the
snapshot, and the test then passed without the fix. The mutant is `CopyFromPrimaryFirst`.

# `status` said `ready` while a group could not commit

**Found by** an independent model tester of the deployment.

**Symptom.** With both followers dead, every write got `TIMEOUT`, but `ready`, `serving` and `served` were true, and `ShardgateGroupUnavailable` never fired.

**Cause.** They all used the primary's flag that an entry of its term has committed, which stays set without a quorum.

**Fix.** `ReportedHealth.isCommitting` also requires a verified follower that is not excluded, and less than 2 s without commit progress. The second
condition covers a last follower that sends heartbeats but acknowledges nothing. The coordinator's own decisions still use the flag.

An independent model tester of this fix found that followers which reach only their primary then made a committing group look unavailable. A commit in the last
2 s now replaces their heartbeats. An idle group in that state still counts as unavailable, since nothing shows that it could commit.

**Test.** `ReadinessTest`.

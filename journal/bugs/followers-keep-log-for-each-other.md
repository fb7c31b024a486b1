# A failover waited for a lagging follower to copy all data

**Found by** an independent model tester of replication, on real processes.

**Symptom.** A follower was 250 MB of log behind, far below the limit, when the primary crashed. Nothing committed for 15 s, until it had copied 600
MB of stores.

**Cause.** Only the primary kept log for a follower, so its successor had to send a snapshot.

**Fix.** A follower keeps the log after each peer's last reported commit, within the primary's limit. It gives up a silent peer that its log no longer
continues. The existing reports carry that index, so no message changes.

**Cost.** Followers keep as much log as the primary while a member lags or is down.

**Test.** `FailoverLivenessTest.successorHasKeptTheLogThatALaggingFollowerNeeds`.

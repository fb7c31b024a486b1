# An isolated primary was never replaced beside a restarted follower

**Found by** an independent model tester of replication, on real processes.

**Symptom.** The primary was cut off from both followers, one of which had restarted. The group served nothing until the primary was killed.

**Cause.** The failure detector ignored all evidence while a follower was unverified, but only a reachable primary can verify it.

**Fix.** The silence of both followers counts if another member could be appointed. A stalled commit still does not, or a rebuild would cause
failovers throughout.

**Cost.** None. The group still waits if the restarted follower was not excluded and the primary's log is the longest, because that follower's disk
may be old.

**Test.** `FailoverLivenessTest.isolatedPrimaryIsReplacedBesideARestartedFollower`.

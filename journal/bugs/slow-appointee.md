# A new primary with a slow disk was kept beside a restarted follower

**Found by** an independent model tester of the failover rules.

**Symptom.** One follower's syncs took 20 s. When the primary restarted, that follower was appointed, and writes stopped for 20 s instead of 2.8 s.

**Cause.** A restarted member is now verified only after the new term has committed, and a commit stall was ignored while a follower was unverified.

**Fix.** The stall counts if both followers have synced the next entry and the primary has not.

**Test.** `FailoverLivenessTest.appointeeWithSlowSyncsIsReplacedBesideARestartedFollower`.

# A clean stop beside a dead follower needed a forced recovery

**Found by** an independent model tester of the failover rules, on real processes.

**Symptom.** A follower was dead and excluded. The primary got SIGTERM, and then the other follower. After their restart the group had no primary,
although it survived a power loss of both.

**Cause.** The shutdown's switchover began a new term, and an exclusion ended with its term. For 2 s the dead member could have committed.

**Fix.** A new term starts by excluding a member that is excluded and has not answered the fence. The coordinator stores the position and the
appointee's log end with the appointment. A restart before the term's first entries are durable is therefore harmless too, also beside a blank member.
A term that the primary requests for its excluded follower starts without the exclusion. Nothing is stored for an appointee of the previous release,
which would ignore it.

**Rejected.** Excluding every member that misses the fence would delay the usual failover, in which the restarted primary is soon needed.

**Cost.** `GroupRecord` has a new, skippable field. A returning member that answers the fence late counts only after its readmission.

**Test.** `FailoverLivenessTest.cleanStopKeepsTheExclusionOfADeadFollower`, the two tests after it, and the mutants in `exclusion.toml`.

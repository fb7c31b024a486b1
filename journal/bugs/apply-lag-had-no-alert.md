# No alert saw a follower that was late in applying the log

**Found by** an independent model tester of access control and monitoring.

**Symptom.** At 900 writes/s, 15 s of lag activated neither lag alert, although `status` listed it.

**Cause.** One rule covers only the primary's view of the log, and the other needs 20,000 entries.

**Fix.** The elected coordinator exports the largest lag that `status` shows, and `ShardgateMemberLag` alerts on it. A gauge on each node would name the instance, but would measure the same lag a second time.

**Test.** `ApplyLagAlertTest`, which now reads the coordinators' gauges too, and requires that no rule is active without lag.

# Coordinators resigned without end

**Found by** an independent model tester of the failover rules.

**Symptom.** With each storage node reaching a different single coordinator, there were four or five resignations in 25 s.

**Cause.** The elected coordinator added up the nodes that any other one heard, so no single successor had to be better.

**Fix.** It resigns only if one other coordinator hears more unanswered nodes than it answers itself.

**Test.** `FailoverLivenessTest.coordinatorStaysElectedIfNoOtherReachesMoreStorageNodes`.

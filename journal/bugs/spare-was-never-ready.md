# The restart procedure never ended for a spare

**Found by** an independent model tester of access control and monitoring.

**Symptom.** `/ready` of an intact spare answered 503.

**Cause.** A storage node was ready only as a member.

**Fix.** A node is also ready while the elected coordinator acknowledges it as a spare. The node cannot decide that alone: a member with an emptied disk looks the same to itself until it has joined, and must not let a rolling restart continue.

**Test.** `ReportedReadinessTest`.

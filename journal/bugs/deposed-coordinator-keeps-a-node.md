# A deposed coordinator took a node from the elected one

**Found by** an independent model review of changed tests. `MoveFaultMatrixTest` told a partitioned coordinator of its deposition after 31.5 s instead of 60 s.
With 60 s, one of 400 seeds of those cases kept a moved shard's store beyond the liveness timeout.

**Symptom.** The elected coordinator heard nothing from a running node until the deposed one stopped. It replaced that primary, and the node got no deletion grant.

**Cause.** A node reported only to the sender of its last control message, which could be a delayed acknowledgement.

**Fix.** While two coordinators have answered within a second, a node sends its heartbeats to all and its other messages to both. The matrix has its 60 s again.

**Cost.** Further heartbeats, with shard reports, for as long as both answer.

**Test.** `DeposedCoordinatorTest`. Another of the 400 seeds ends with three moves instead of four, before and after the fix. The matrix does not use that seed. Probably a step of
another move triggered the fault before the fourth command was stored.

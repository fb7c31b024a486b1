# An empty coordinator began a metadata epoch after a power loss

**Found by** an independent model tester of failover, on real processes.

**Symptom.** Three hosts with permanent continuity records lost power, and one booted with empty disks. The group waited for `group resume`, although it resumed if that host stayed off.

**Cause.** The empty coordinator's probe replaced both other witness IDs before the election. The new epoch voided the proofs of complete logs.

**Fix.** From format level 5, a [witness](../metadata-epoch.md#witnesses-of-each-write) ignores probes. Below it, a caller without a database names no incarnation: it votes only after a quorum has restored it, and so
cannot lose a write.

**Tests.** `EmbeddedWriteWitnessTest` at both levels, and `UnattendedResumeTest.permanentRecordsCoverAPowerLossAfterWhichOneHostIsEmpty`.

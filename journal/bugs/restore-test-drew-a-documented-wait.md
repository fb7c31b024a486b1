# A test of restores could draw faults that need an operator

**Found by** a model whose change of the receipts had shifted the simulator's schedules.

**Symptom.** In one seed of `ArchiveRestoreTest.restoreResumesAfterPowerLossesAndALostDisk`, a group waited for `group resume`.

**Cause.** All three coordinators lost power within 0.5 s, which began a metadata epoch, and the group's primary lost its disk meanwhile. That wait is in the [limits](../../docs/promises.md#availability), but the test had no operator.

**Fix.** The faults and the checks of the data are the same. The test runs `group resume` only if the lost disk was the primary's, the group has not failed over since, a new epoch has followed, and `status` asks for it.

# A forced recovery dropped the writes that followed a move's switch

**Found by** a model's review of the journal, and then scripted in the simulator. Release 0.3.0 has it too.

**Symptom.** The only surviving disk ended in `Handoff` and one write, and nothing proved its commit. The recovery refused that write's token, and dropped the later writes that only the target's log had.

**Cause.** If the source's primary fails after `Handoff`, its successor may lack the last writes, and the target then gave their sequences to other writes. So no write after a `Handoff` counted as [unique](../unproven-log-tail.md#the-fix-unique-sequences).

**Fix.** The skip that is due in the source travels with the notice, also through the coordinator, and the target logs it directly after `Activate`. If the target's primary fails between the two, its successor skips anyway.
A field in `Activate` would have needed level 5 in the target's group, and writes execute before that entry commits. The recovery relies on this from level 5, at which every process sends and reads the field.

**Cost.** One range for a move whose source fails over during its switch.

**Test.** `HandoffTailRecoveryTest`. A first version passed without the fix, because a router knew the commit, and because the target's log still had the imported write.

**Review.** Below level 5, an independent model found no fix: the survivor's log is the same whether or not a target of 0.3.0 has reused the sequence. No test runs both cases, so it is a known issue and no limit. `HandoffTailBeforeUpgradeTest` is an expected failure.

**The preview hid that loss.** Its `LAST REPORTED SEQUENCE` came only from the coordinator's memory, which is empty in this case. It now includes the last sequence in each former owner's log, so it exceeds the kept one
(`previewShowsTheSequenceOfTheWriteThatOnlyTheTargetsLogHas`). The target's `Activate` entry would prove the tail. But the write is dropped only if that log no longer has the imported tail, and `Activate` follows that within milliseconds, so it is gone too.

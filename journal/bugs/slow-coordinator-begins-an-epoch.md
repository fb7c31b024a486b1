# A slow coordinator began a metadata epoch

`CoordinatorFaultTest` killed all coordinators and a primary, and blocked one coordinator's disk. On a host at load 190, the election began a new epoch although
no disk was old. Since the [group confirmation](../group-confirmation.md) needs the primary, the group then waited for an operator.

The log does not show which of three timing limits did it, so all are gone or wider:

- A member was listed as a witness, and asked, only if its last report was under 2 s old. Now its last known ID counts at any age. That is safe, because only an answer after the read continues an epoch.
- One failed query counted as a new ID. It is now repeated.
- The election waited 1 s for the answers. It now waits up to 10 s, and only while the quorum is undecided.

The cost: if one coordinator has rebooted and another is dead, an election can take 10 s longer.

From format level 5, an election [waits without a limit](../metadata-epoch.md#witnesses-of-each-write) unless another coordinator has also lost its record.

**Tests.** `MemberReportsTest`, `MetadataEpochTest.answerOfASlowMemberContinuesTheEpoch` and `WitnessedSessionTest`.

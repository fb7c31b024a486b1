# Repeated elections kept a spare from replacing a dead member

**Found by** a model's review of the replacement rules.

**Symptom.** If no coordinator stayed elected for `--replace-after`, a dead member was never replaced.

**Cause.** Each election restarted both the member's downtime and the spare's uptime.

**Fix.** The coordinator adds an excluded member's downtime to the metadata, in steps of 5 s. At twice `--replace-after`, the member is replaced whatever the elections, and a spare
that was running at the election needs only 5 s of uptime. A single election still restarts the whole delay. A readmission or a mass outage removes the sum.

**Limit.** A coordinator that stays elected for less than about 5 s adds nothing.

**Cost.** One metadata write every 5 s for each dead member, until that sum is reached. `GroupRecord` has a new, skippable field.

**Test.** `SpareTest.replacesAMemberAlthoughNoCoordinatorStaysElectedForTheDelay`, and the two tests after it.

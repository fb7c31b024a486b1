# A dry run bound empty coordinators to another cluster

**Found by** an independent model tester of the operator's commands, as a regression of lone-survivor-recovery.md. With only a leftover directory running,
`group recover --dry-run` stored its cluster ID, and the coordinators then refused their own cluster's members.

**Cause.** Every preview adopted the ID, because `--accept-data-loss` begins with a preview too.

**Fix.** Only that preview may adopt it, which a skippable field says. The dry run first failed instead, which left the last surviving disk without a preview.
It now asks the running members directly (`UnknownGroupSurvey`), stores nothing, and names the ID.

**Cost.** That preview lacks the copies of other groups, and says so. **Tests.** `RecoveryOnEmptyCoordinatorsTest.dryRunAdoptsNoCluster` and `dryRunShowsTheOnlySurvivingDisk`.

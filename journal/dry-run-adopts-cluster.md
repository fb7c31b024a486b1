# A dry run bound empty coordinators to another cluster

**Found by** an independent model tester of the operator's commands, as a regression of lone-survivor-recovery.md. With only a leftover directory running,
`group recover --dry-run` stored its cluster ID, and the coordinators then refused their own cluster's members.

**Cause.** Every preview adopted the ID, because `--accept-data-loss` begins with a preview too.

**Fix.** Only that preview may adopt it, which a skippable field says. A dry run fails and names the ID.

**Cost.** There is no dry run for the first group if no group has two surviving disks. **Test.** `RecoveryOnEmptyCoordinatorsTest.dryRunAdoptsNoCluster`.

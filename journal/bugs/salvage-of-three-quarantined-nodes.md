# No command recovered the stores of three quarantined nodes

**Found by** a model's review of `node salvage`.

**Symptom.** One bad record in each member's log left three blank members beside intact stores, and the runbook led to `--abandon-shard`.

**Cause.** The salvage needed one member's group state and an intact log. It also took a blank member's empty state for a group state.

**Fix.** If every directory is blank, the salvage uses the newest quarantined state, and reads each valid record of the logs (`DamagedLog`). It applies the writes that continue a store, from any log, except
those that a later term has replaced. A forced recovery then adopts the store, and refuses the tokens of any later write. Applying only the writes that are known to be committed would lose all since the last flush.

**Cost.** As in any forced recovery, the last kept writes may never have been acknowledged. One quarantine must have a readable group state.

**Tests.** `ShardSalvageReplayTest`, and `ShardSalvageTest.forcedRecoveryKeepsEveryWriteThatAnyOfThreeDamagedLogsHas`.

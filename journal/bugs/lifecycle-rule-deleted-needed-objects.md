# A bucket's lifecycle rule deleted objects of the newest points

**Found by** an independent model tester of other systems' bug reports.

**Symptom.** A rule at four times the retention deleted the marker and an idle shard's checkpoint, and no point could be restored.

**Cause.** Both were written only once.

**Fix.** Each expiry writes the marker again, and an idle shard gets a daily checkpoint too. That has the sequence of its predecessor, so names do not tell which is older. The expiry
therefore deletes a checkpoint that an expired point has, and the first kept one does not. Uploading under the same name was rejected, because members divide the rows into different parts.

**Cost.** The archive has a daily copy of each idle shard.

**Tests.** `ArchiveAgeTest.newestPointOfAnIdleShardSurvivesALifecycleRuleOfFourRetentions` and `replacedCheckpointsOfAnIdleShardExpire`.

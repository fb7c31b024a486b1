# A checkpoint waited for an index of another group's log

**Found by** the simulator (seed 7014919 at commit 8feaf65e).

**Symptom.** After a scrub's difference and a move, the backup added no consistent point, until the new owner's log was as long as the old one's.

**Cause.** A checkpoint's uploader must have committed the index of the shard's last difference. The scheduler took that index from the shard's last cut, and sent it to the group that owned the shard when the round ended.

**Fix.** The index comes from the last cut of the uploading group, in its present term. A new owner or primary therefore starts a checkpoint one round later.

**Test.** `OutvotedPointRestoreTest.backupContinuesIfTheShardMovesToAShorterLogDuringTheRoundThatLearnsOfTheDifference`.

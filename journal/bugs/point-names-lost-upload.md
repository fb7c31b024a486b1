# A point names an upload that an outdated archive has lost

**Found by** an independent model tester of the operator's tools, from reading the code.

**Symptom.** In the simulator, the archive returned to a state that had the last point but lacked an object of a later upload. The next point was written as consistent, and could not be restored.

**Cause.** The uploader and the coordinator check only that the last point exists.

**Fix, for a checkpoint's upload.** That upload is paced and can last for many rounds. The member now lists the parts after it has written the index, and fails the upload if one is missing.

**Cost.** One listing for each checkpoint.

**Open.** A segment, or a checkpoint whose upload has ended, can still be lost before the point that first names it. `backup verify` and a restore report the missing object, and the shard's next checkpoint ends the effect on new points.
An exact check needs a listing for each written shard in each round, directly before the point. The coordinator would make those calls in sequence, which for hundreds of shards on S3 was estimated to exceed the interval; that was not built or measured.
A check of each group's last object does not suffice, because the upload continues after the rollback.

**Tests.** `ArchiveRollbackTest.checkpointThatLosesAPartDuringItsUploadIsRepeated`, and the expected failure `segmentThatIsLostBeforeItsPointIsRepeated`.

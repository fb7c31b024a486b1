# A point named an upload that an outdated archive had lost

**Found by** an independent model tester of the operator's tools, from reading the code.

**Symptom.** The archive returned to a state that had the last point but lacked an object of a later upload. The next points were written as consistent, and could not be restored.

**Cause.** The uploader and the coordinator checked only that the last point existed.

**Fix.** A member lists a checkpoint's parts after it has written the index. The coordinator looks for a point's new segments and checkpoints before it writes the point, and again before it confirms it.
If one is missing, it reads the archive again, so the members upload the log that they have kept, and `status` has a problem until the next restore point.
Each read of the archive also checks the last point's new objects, because its writer may have failed before the second check. A shard that lacks one begins a new chain.

**Rejected.** A check of each group's last object: the upload continues after the rollback. A listing of a directory archive in each round: a written shard has 60,480 segments by default,
so an upload now reports each segment, and the check tests those names. Deleting a point that fails the second check: another coordinator or a feed may already have used it.

**Cost.** Each round makes two listings on S3, or two file tests per segment, for each written shard, in up to 16 concurrent calls. With 256 written shards on SeaweedFS behind a delay of 20 ms, on four busy cores, a point took 5.2 s instead of 1.35 s (one run each).
A member that writes to another directory with the last point now stops the backup, with a problem in `status`.

**Limit.** A rollback between the first check and the write leaves that one point unrestorable, because no store has a write that depends on other objects. The backup reports it, and `backup verify` names the object.

**Tests.** `ArchiveRollbackTest` and `ChainExtensionTest`. On real processes, a segment was deleted while its round waited for another group: it was uploaded again, and the restore had every write.

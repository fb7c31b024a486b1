# `backup start` failed on a server that creates buckets at the first write

**Found by** a rerun of a model tester's script on SeaweedFS. No release had the bug.

**Symptom.** `backup start` failed with `NoSuchBucket`, where 0.3.0 succeeded.

**Cause.** So that a full archive can be opened, `createArchive` had begun to read the marker before writing it.

**Fix.** `S3Store` reports an absent bucket as `MissingBucketException`, and only `createArchive` continues after it, with the write. Returning null from the read would have made an absent bucket look like an absent object.
Writing after any failed read would have doubled the timeout of an unreachable server.

**Cost.** None.

**Test.** `S3StoreTest`.

# An import or export resumed although the cluster had changed

**Found by** an independent model tester of migrations, and one of the operator's tools.

**Symptom.** A repeated export had outdated and erased players. A repeated import reported 200,000 keys, although the cluster had lost the first 33,238 to a deletion or a forced recovery. Both exited with 0.

**Cause.** A saved position identified the cluster only by its ID.

**Fix.** A position has the sequence of every shard (`ShardSequences`), and is valid only while they are equal. An export takes them before its first read, and an import after the flush of that position.
An import's own later writes would invalidate it, so `SIGINT` and `SIGTERM` now save a last one.

Reading only the changed shards again would leave erased players in the file. A session token would show a forced recovery, but no deletion.

**Cost.** An import that was killed, or that has met an outage, almost always begins again, and so does an export of a cluster that is being written. A save reads one key of each shard, so an import needs all shards, also those of other pools.

**Test.** `TransferFaultTest.importResumesOnlyIfTheClusterIsUnchanged` and `exportResumesOnlyIfTheClusterIsUnchanged`.

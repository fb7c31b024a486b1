# Erased stored replies stayed in the files

**Found by** a model's reading of the code, and shown in unit tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a split, replies above 128 KiB stayed in the sibling's files | The trim deleted only a record's header. Its parts remained live rows, which the purge took for those of a new record. | The store deletes the parts with the header. A purge also deletes parts without a header, under the lock of the batches. | `TrimmedReplyPurgeTest` |
| A second `ERASETAG` delayed the second purge of the first | The purge request had one watermark, which each erasure raised | It lists each pending watermark, up to 32 | `SuccessiveErasuresTest` |

**Cost.** One lookup for each trimmed permanent record, and a further purge for each period with an erasure. A primary of 0.3.0 keeps only the latest watermark, and the parts that 0.3.0 has left stay until their own shard's next purge.

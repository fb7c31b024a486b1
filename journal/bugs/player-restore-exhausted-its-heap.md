# A player's restore exhausted its heap

**Found by** an independent model tester of large inputs.

**Symptom.** `backup restore --tag --dry-run` ended with an `OutOfMemoryError` after 400,000 later trades of a guild bank, and for a tag of 560 MB.

**Cause.** It kept a JSON tree of each trade, and loaded the tag without a limit. It also kept the chunks of every value that the tag had replaced since the checkpoint.

**Fix.** The lists go through temporary files, so they still name every trade. Discarded rows are freed, and a tag above 64 MiB is refused. The search for the first chunks of a long value had relied on the
discarded rows, and now reads the chain only up to that write.

**Cost.** A tag above 64 MiB, in the archive or in the cluster, needs the restore of a cluster.

**Tests.** `TagRestoreReportTest` and `TagHistoryTest.onlyTheBytesThatTheTagStillHasCountTowardItsLimit`.

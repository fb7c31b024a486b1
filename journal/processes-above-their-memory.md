# Processes that exceed `--memory`

**Found by** a review of the journal: routers with 9,000 TLS connections, and busy storage nodes below 1 GiB, had exceeded `--memory`.

**Measured.** A router of 768 MiB with 9,900 TLS connections, each with an incomplete `SET` of 60 KB, peaked at 704 MiB in two rounds. Under the first half of
`CommandLimitsTest`, storage nodes of 768 MiB peaked at 799 to 813 MiB, and the router at 638.

**Cause.** The record cache had at least an eighth of `--memory`, even where the heap, RocksDB and the JVM left less.

**Fix, in part.** That minimum ends at 48 MiB, so the planned parts fit from 768 MiB. Under the whole test, which ends with the largest writes,
the nodes still peaked at 790, 845 and 860 MiB. An independent model tester reached 994 of 768 and 1,194 of 1,024 MiB with stored replies of 32 MB.
That memory is outside the heap. Its cause is not traced; the suspects are RocksDB's copies of such a row in a batch, a memtable, a flush and a compaction.

**Cost.** A node of 768 MiB caches 50 MiB instead of 96. Nodes of up to 384 MiB, or of 860 MiB and more, are unchanged.

**What cannot be fixed.** `--memory` may be as small as 96 MiB, while a reply of 64 MiB needs a heap of 320 MiB, and the JVM about 240 MiB more.
A smaller heap would lower the stated size limits. Refusing to start would stop small deployments at their upgrade, and local clusters of hundreds of processes.

**Tests.** `ProcessSettingsTest.leavesOverheadAndGivesRestToRecordCache`. `SmallestMemoryTest` is an expected failure.

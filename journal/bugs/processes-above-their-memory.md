# Processes that exceed `--memory`

**Found by** a review of the journal: routers with 9,000 TLS connections, and busy storage nodes below 1 GiB, had exceeded `--memory`.

**Measured.** A router of 768 MiB with 9,900 TLS connections, each with an incomplete `SET` of 60 KB, peaked at 704 MiB in two rounds. Under the first half of
`CommandLimitsTest`, storage nodes of 768 MiB peaked at 799 to 813 MiB, and the router at 638.

**Cause.** The record cache had at least an eighth of `--memory`, even where the heap, RocksDB and the JVM left less.

**Fix, in part.** That minimum ends at 48 MiB, so the planned parts fit from 768 MiB. Under the whole test, which ends with the largest writes,
the nodes still peaked at 790, 845 and 860 MiB. An independent model tester reached 994 of 768 and 1,194 of 1,024 MiB with stored replies of 32 MB.

**The trace.** A preloaded `malloc` wrapper listed the large live allocations at the peak of a node of 1 GiB, whose RSS reached 1,710 MiB:

| MiB | Cause | Fix |
|---|---|---|
| 445 | A request record was one RocksDB value. A compaction holds one of each input file, and a table builder copies it several times. | `RecordSplitter` stores it in parts of 128 KiB, from format level 3 |
| 60 | Two copies of its write batch | The parts are written singly, before the batch with their header |
| 122 | Memtables. RocksDB limits the immutable ones only for each store. | A write waits for flushes while all memtables exceed RocksDB's memory |
| 368 | Free memory in glibc's arena, at the end of the run | The launcher fixes glibc's thresholds for mapping and trimming |
| 64, and 184 beside the largest reads | Socket buffers of the entry for both followers, and of replies | 128 MiB more are planned for overhead |

Splitting alone left 1,183 MiB, and the first four fixes 1,084. Splitting in the command layer was rejected, because it would change the log and the scrub's digests.

**Cost.** The record cache is 128 MiB smaller, but at least 48 MiB: 125 instead of 253 MiB at 1 GiB. Level 3 has one more row layout.

**What cannot be fixed.** `--memory` may be as small as 96 MiB, while a reply of 64 MiB needs a heap of 320 MiB, and the JVM about 240 MiB more.
A smaller heap would lower the stated size limits. Refusing to start would stop small deployments at their upgrade, and local clusters of hundreds of processes.

**Second fix, in part.** The excess ends a process only where a limit is enforced. A process now refuses a machine or container below its role's peak: 1 GiB for a storage node and 768 MiB for a router, as measured above,
and 512 MiB for a coordinator, which is its heap limit and an estimate of the JVM. Small containers must be enlarged before the upgrade. On a larger machine, a small `--memory` still starts, and can be exceeded.

**Measured again,** with TLS clients that each sent a pipeline of 150 writes: a router of 230 MiB peaked at 514 MiB with 3,000 of them, and one of 768 MiB at 941 MiB with 9,000. So the router's peak above does not cover
that many busy TLS connections. No accounting alone fits a small `--memory`: the largest command needs 184 MiB of heap beside the JVM, so it would take replies that stream through files, which were not built.

A cluster at format level 2 keeps whole records, so that it can be rolled back.

**Tests.** `PeakMemoryTest`, `LargeRequestRecordTest`, `ProcessSettingsTest.leavesOverheadAndGivesRestToRecordCache`, `TlsMemoryTest`, and `ResourceOptionsTest.refusesAContainerThatTheLargestRequestsCanExceed`. `SmallestMemoryTest` is an expected failure.

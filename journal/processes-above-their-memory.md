# Processes that exceed `--memory`

**Found by** a review of the journal: routers with 9,000 TLS connections, and busy storage nodes below 1 GiB, had exceeded `--memory`.

**Measured.** A router of 768 MiB with 9,900 TLS connections, each with an incomplete `SET` of 60 KB, peaked at 704 MiB in two rounds. Incomplete TLS
records and `MULTI` were not tried again, and TLS buffers are still not counted.

**Cause of the rest.** A reply of 64 MiB needs a heap of 320 MiB, and the JVM about 240 MiB more, while `--memory` may be as small as 96 MiB.

**Not fixed.** A small process can stay within its memory only by lowering the stated size limits. Refusing to start instead would stop small deployments
that work today at their upgrade.

**Test.** `SmallestMemoryTest` is an expected failure.

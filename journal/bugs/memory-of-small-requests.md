# The memory of requests below 16 KiB

**Found by** a review of the journal: 16,384 waiting requests of 16 KB are 256 MiB, and the smallest heap has 320 MiB. Two floods of such writes from 24
connections and four routers, behind a slow write of their hash tag, did not end a node of the earlier release.

**Cause.** Only the number of such requests was limited.

**Fix.** Requests of 1 to 16 KiB share a limit of at least 32 MiB. A related test on nodes of 96 MiB showed that one slow request of 11 MB filled the limit
of large requests, so another player's writes of 20 KB were refused for 8 s. Requests below 1 MiB now always get a quarter of that limit.

**Cost.** A node refuses such a flood earlier. Large requests may use a quarter more memory.

**Test.** `RequestMemoryLimitTest`.

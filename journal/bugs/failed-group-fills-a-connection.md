# One failed group filled a multiplexed connection

Found by independent model testers of the router and of the Java client. With 60 reads of 300 KB waiting for a paused group, a healthy group's login got
`TRYAGAIN`. Saves of 100 KB for a failed group delayed other groups' purchases by over 4 s.

**Cause.** All groups shared one window for expected replies, and one for large requests, at which the router stopped reading.

**Fix.** `GroupShare` counts both by group. Each group has its own queue of reads and a reserve of 4 MiB. The large requests of a group that has answered
none for 450 ms no longer stop the reading; further ones for it are refused instead.

**Cost.** During such an outage, a connection can hold 28 MiB of expected replies and 32 MiB of requests, instead of 16 MiB of each.

**Tests.** `MultiplexedOverloadTest.runsALoginOfAHealthyGroupBehindThoseOfAPausedGroup`, `readsAPurchaseOfAHealthyGroupBehindTheSavesOfAPausedGroup`.

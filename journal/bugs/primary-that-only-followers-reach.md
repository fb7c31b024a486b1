# A primary that only its followers reached was never replaced

**Found by** an independent model tester of replication, on real processes.

**Symptom.** With the primary cut off from the routers and the coordinators, writes timed out for as long as the partition lasted.

**Cause.** The routers' alerts were ignored for a primary without heartbeats, and the followers reported no failure.

**Fix.** Such a primary is surveyed too, if both followers are verified and report no failure. It cannot be asked to prepare a switchover, so the term
is allocated directly.

**Cost.** None.

**Test.** `UnreachablePrimaryTest.primaryThatOnlyItsFollowersReachIsReplaced`.

# One host's wrong clock ended keys early, or extended them

**Found by** two independent model testers, of the core and of the libraries.

**Symptom.** A host with a follower and a router was 2 h behind, and the other follower restarted. A key with `EXPIRE 3600` was gone seconds later. With that host ahead, a lock of 3 s lasted 2 h.

**Cause.** The router's clock chose the start of a relative deadline between the members' clocks, so that host had two votes.

**Fix.** Only members count: the median of three, or the later of two. With two readings, "the earlier member and the router share a wrong clock" and "the later member is wrong" give the primary
the same input, and only the later start loses nothing in both.

**Cost.** While one member is down and another is ahead, a new relative deadline is late by that offset, and `TTL` is too small. A correct router used to prevent that.

**Test.** `ExpiryTest.wrongClockOfAFollowerAndARouterTogetherDoesNotShiftADeadline`.

# One host's wrong clock ended keys early, or extended them

**Found by** two independent model testers, of the core and of the libraries.

**Symptom.** A host with a follower and a router was 2 h behind, and the other follower restarted. A key with `EXPIRE 3600` was gone seconds later. With that host ahead, a lock of 3 s lasted 2 h.

**Cause.** The router's clock chose the start of a relative deadline between the members' clocks, so that host had two votes.

**Fix.** Only members count. The first version took the median of three, or the later of two, and argued that two readings cannot tell which clock is wrong. That overlooked the readings from before the third member went down,
and that the router's clock had also made up for delayed readings. It caused [three regressions](later-of-two-clocks-misdates-writes.md), whose fix is the present rule.

**Cost.** See that entry.

**Test.** `ExpiryTest.wrongClockOfAFollowerAndARouterTogetherDoesNotShiftADeadline`.

# A primary that was slightly behind set early deadlines

**Found by** a model's reading of [an earlier fix](later-of-two-clocks-misdates-writes.md).

**Symptom.** With 100 ms between the members and the primary's clock 50 to 190 ms behind, a lock's lifetime began up to 100 ms before its write was sent.

**Cause.** A deadline started at the primary's clock whenever the round trips could not prove that clock wrong.

**Fix.** It starts at the upper bound of the median, or of both clocks while a member is down. A follower counts only once a probe has bounded it. Two rules keep that bound from being noisy: an earlier, tighter one stays
until the follower's clock passes it, and the start time does not go back by a small amount, so `PTTL` never exceeds the lifetime that was set.

An independent model tester then found that relative deadlines waited for 2.1 s after a handover beside fresh reads, whose probes displaced both the clock probe and its echo. Each now gets a message of its own in that case.

**Cost.** With correct clocks, a deadline is late by the shortest recent one-way delay to a follower, which is within its write's own duration.

**Tests.** `ClockMajorityTest.primaryThatIsSlightlyBehindSetsNoEarlyDeadline`. `delayedProbeDoesNotExtendADeadline` and `remainingTimeNeverGrowsWhenTheDelayEnds` cover the two rules, and `newPrimaryBesideFreshReadsSetsADeadlineAtOnce` the wait.

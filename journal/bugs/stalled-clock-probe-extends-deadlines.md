# A stalled first probe of a clock extended deadlines

**Found by** a model's reading of [an earlier fix](early-deadline-of-a-slow-primary.md), and shown in the simulator. It was not released.

**Symptom.** After a failover, the former primary stayed down, and the new one's appends stalled. A lock that was set after the stall lasted up to 0.9 s too long, and 5.6 s if a stall of 5.9 s had left a backlog.

**Cause.** A probe bounds a follower's clock from above, with its own delay as the error. An earlier, tighter bound normally hides a stall, but the first probe of a term has none.

**Fix.** A new bound from a round trip above 100 ms is provisional. The primary probes again with its next append, and the bound is final once a probe that was sent after its arrival does not tighten it by over 100 ms.
Without a final bound of one follower, a command with a relative time gets `NEEDS_GROUP_TIME`, which the router retries. The times of writes use the lower bounds, and are unchanged.

**Cost.** Between members that are over 100 ms apart, such commands wait for one more probe after a failover. Two stalls in a row look like such a link, so a deadline is then late by the shorter one.

**Test.** `ClockMajorityTest.delayedFirstProbeOfATermDoesNotExtendADeadline`.

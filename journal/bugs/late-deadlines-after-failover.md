# After a failover, one fast clock extended every lock

**Found by** the model that fixed [an earlier rule](later-of-two-clocks-misdates-writes.md), as the case that its fix left open.

**Symptom.** With one clock 2 h ahead and the former primary down, a lock of 60 s lasted 2 h, and `TTL` was too small by as much.

**Cause.** Only the primary knew which clock the three had outvoted, and that ended with its term. Without that knowledge, a deadline started at the later of two clocks.

**Fix.** Each clock probe carries the errors of the outvoted clocks, and each process keeps them (`OutvotedClocks`). If two corrected clocks still differ by over 2 s, the start time is unknown. The primary then discards any
result that has used it, and refuses the command with `NEEDS_GROUP_TIME`. That follows the execution, so a retry still gets its stored reply, and absolute deadlines work.

Rejected by reasoning: carrying the majority's time on the primary's monotonic clock, which would also outvote a clock that goes wrong later. A suspended VM stops that clock, and deadlines would then be early.

**Cost.** An optional field of `Append`, which 0.3.0 skips. With one member down and a wrong clock that no majority has seen, relative deadlines and `TTL` are unavailable. A difference of up to 2 s still makes a deadline that much late.

**Tests.** `ClockMajorityTest.wrongClockStaysOutvotedAfterAFailover` and `groupWithoutAMajorityOfClocksUsesNoRelativeTime`. The random seeds now check the sweep beside one wrong clock too.

# One fast clock misdated writes and extended locks, and a network delay shortened them

**Found by** an independent model tester of the fix for [a host's wrong clock](host-clock-shifts-deadlines.md), which caused all three, and by one of the backup. None was released.

**Symptom.** With one follower ahead and the other down, a player's restore dropped an acknowledged purchase, and a lock of 3 s lasted 2 h. With correct clocks and 400 ms of delay between the members, a lock ended 400 ms early.
Restore points were late too, also with all members running if the elected coordinator shared the fast host, so a cluster's restore dropped the write.

**Cause.** Deadlines and write times started at the later of two clocks, so one clock decided. With three, they started at the median of readings that were dated by their arrival.

**Fix.** `StartTimeEstimator` takes both from a majority of the members' clocks. A probe bounds each follower's clock by the round trip. The primary keeps each clock's error from the last majority of three, and applies it while
a member is down, for as long as the corrected clocks agree. Without a majority, a write has no time, a deadline starts at the later clock, and the coordinator's clock dates a restore point between the two.
Otherwise a point's time stays within the majority's bounds, which used to reach to the latest member's clock.

Rejected before it was built: the coordinator as the third vote on deadlines. It may share the host of a slow member, and keys would expire early again.

**Cost.** The probe is a negative probe ID in one append per second, which the next acknowledgement echoes. 0.3.0 echoes it at once. While the primary's own clock is wrong, deadlines are late and write times early, by up to a round trip.

**Left open, and fixed later:** [late deadlines after a failover](late-deadlines-after-failover.md), [early ones](early-deadline-of-a-slow-primary.md), and [the times of points](points-without-a-clock-majority.md).

**Test.** `ClockMajorityTest` and `ArchivedTimeTest.pointHasTheTimeOfItsCutBesideAWrongFollower`.

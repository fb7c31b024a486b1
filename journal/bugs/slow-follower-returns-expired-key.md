# A follower with a slow clock returned expired keys

**Found by** an independent model tester of expiry, during a move. [That fix](expiry-stops-in-moves-and-full-groups.md) left the groups that cannot delete: one without space, or with one intact copy of the shard.

**Symptom.** A follower that was 10 minutes behind answered token reads with keys that had expired, for as long as the group was full.

**Cause.** A follower judged deadlines by its own clock, and relied on the primary's sweep if that clock was slow.

**Fix.** It corrects its clock by the error that [the primary reports](late-deadlines-after-failover.md), and refuses the read, which then goes to the primary. The report takes up to a second after the error begins.

**Test.** `ExpiryInFullGroupTest.followerWithASlowClockReturnsNoExpiredKey`.

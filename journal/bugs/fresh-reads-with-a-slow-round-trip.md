# Fresh reads failed above a round trip of 300 ms

**Found by** an independent model tester of replication, on real processes.

**Symptom.** With one follower down and a round trip of 500 ms to the other, all writes succeeded and all fresh reads failed.

**Cause.** Every member abandoned the exchange for a read index after 300 ms, so that the router could try another member.

**Fix.** A primary that hears a follower waits for 3 s, because no other member could confirm faster. A follower keeps the short timeout: its requests
may be lost while it still hears the primary.

**Cost.** Such a read can first spend 300 ms on the follower.

**Test.** `FailoverLivenessTest.freshReadWaitsForASlowRoundTripToTheOnlyFollower`.

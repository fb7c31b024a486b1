# The manual misdated a participant's line in the feed

**Found by** an independent model tester that checked a history against each promise.

**Symptom.** With a participant's primary paused, its line in `changes` had a time 0.8 s after the trade's acknowledgement. The manual said that each line's time precedes the acknowledgement.

**Cause.** A trade is acknowledged once its home has decided. The line has the time at which the participant applied its part.

**Fix.** Only the manual changed. That time is the one at which the keys were unlocked, which a player's restore needs, and no read can see them unchanged after the acknowledgement. So there is no new test.

# One unavailable group made a client's other logins fail

**Found by** an independent model tester of the Java client.

**Symptom.** With a quarter of 200 logins/s for a group that was down, 955 of 3,767 logins on the healthy group failed after 9.4 s.

**Cause.** A router holds a read for that group for hundreds of milliseconds. Each one occupied the client's window for bulk reads meanwhile, and its retry, being older, went first.

**Fix.** After a refusal that took 100 ms or more, that shard's bulk reads wait in `RefusedShardQueue`, outside the window, and only probes are sent. Reads with and without a
token wait separately, because a follower can answer the former. Probes follow the timer and not their replies, so a lost reply cannot stop them.

**Cost.** After an outage, a shard's logins resume with its next probe.

**Tests.** `RefusedShardTest` and `JavaClientOverloadTest.unavailableGroupDoesNotDelayOtherLogins`.

# A transaction checked the token only for its first key

**Found by** two independent model testers, of trades and of recorded histories.

**Symptom.** After a forced recovery had lost a session's write, its `TXN` read and traded on the older state without `BADTOKEN`.

**Cause.** Only the home's part carried an entry.

**Fix.** Each part carries the entry of its slot. A `CALL` had one sequence, so the option `ENTRIES` adds the others. The libraries fall back on older routers.
Comparing the pushed participants in the client was rejected, because they follow the commit.

The libraries of 0.3.0 send the same call whether or not their session has a lost entry for a participant, so no router can refuse only the first. That stays open (`EarlierClientTest`): a router could refuse
all their trades on a shard that was ever recovered, but that would stop them for good in every restored cluster.

**Cost.** One option of `MULTIPLEX`, and one more round trip to connect to a router of 0.3.0.

**Test.** `TradeRecoveryTest.participantRefusesTheTokenOfALostWrite`, `TokenEntriesTest`, `clients/testdata/call-scenarios.txt`.

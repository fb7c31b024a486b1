# A transaction checked the token only for its first key

**Found by** two independent model testers, of trades and of recorded histories.

**Symptom.** After a forced recovery had lost a session's write, its `TXN` read and traded on the older state without `BADTOKEN`.

**Cause.** Only the home's part carried an entry.

**Fix.** Each part carries the entry of its slot. A `CALL` had one sequence, so the option `ENTRIES` adds the others. The libraries fall back on older routers.
Comparing the pushed participants in the client was rejected, because they follow the commit.

The libraries of 0.3.0 send the same call whether or not their session has a lost entry for a participant, so no router can refuse only the first. The router therefore refuses both, with an error that names the upgrade.
Refusing them on every shard that was ever recovered would stop their trades in each restored cluster. So from level 5, a lost range names the cluster whose operator has accepted the loss, and only that cluster refuses.

A `BADTOKEN` could also push a marked entry, with which the retry would pass. That was not built: a game that opens a new session after the error would never succeed, and a merge could join the mark with a lost entry.

**Cost.** One option of `MULTIPLEX`, and one more round trip to connect to a router of 0.3.0. After a forced recovery, an earlier library cannot trade with a participant in a recovered shard until it is upgraded.

**Open.** The refusal needs a recovery at level 5. After an earlier one, such a library still trades on a participant that has lost its session's write. Refusing it for every range without a cluster
would stop its trades in each restored cluster as soon as the routers are upgraded. `TradeRetryBeforeUpgradeTest` has the expected failure.

**Test.** `TradeRecoveryTest.participantRefusesTheTokenOfALostWrite`, `EarlierClientTest`, `TokenEntriesTest`, `clients/testdata/call-scenarios.txt`.

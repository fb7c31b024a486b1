# `TOKENMERGE` dropped an entry for a library of 0.3.0

**Found by** an independent model tester of the tokens' summary.

**Symptom.** In a cluster of four shards with a past recovery, a session traded and merged two tokens. A second recovery lost one of its writes, and it read the former value. All three libraries showed it.

**Cause.** The trade folds the token's summary, which `SessionSummaries` counts as an eviction. `SessionToken` then drops the entry that one of the merged tokens lacks. It came with the [summary](evicted-entry-hides-lost-write.md), which closed the same gap for every session that evicts.

**Fix.** The router and the three libraries unfold such a summary as they parse a token. It shows no eviction: release 0.3.0 evicts the oldest entry, which is the summary itself.
Keeping the entry beside an evicted summary was rejected. At sequence 0, every past recovery would refuse it, and a library never lowers one that has the summary's time.

**The same mistake elsewhere.** The lookup of a trade from below level 5 replaced all entries of a token by its summary, which an earlier library ignores, and a later merge dropped further ones. They now stay, at sequence 0.

**Test.** `EarlierClientTest.lostWriteIsRefusedAfterAMergeWithAFoldedSummary`, `TradeRetryBeforeUpgradeTest.tokenOfALookupKeepsAnEntryForEachShardThroughAMerge`, `clients/testdata/call-scenarios.txt`.

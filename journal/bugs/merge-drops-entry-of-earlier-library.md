# `TOKENMERGE` drops an entry for a library of 0.3.0 (open)

**Found by** an independent model tester of the tokens' summary.

**Symptom.** In a cluster of four shards with a past recovery, a session traded and merged two tokens. A second recovery lost one of its writes, and it read the former value. All three libraries showed it.

**Cause.** The trade folds the token's summary, which `SessionSummaries` counts as an eviction. `SessionToken` then drops the entry that one of the merged tokens lacks. It came with the [summary](evicted-entry-hides-lost-write.md), which closed the same gap for every session that evicts.

**Attempts.** None yet.

# A client without `TRANSACTIONS` missed its own trade

**Found by** an independent model tester of recorded histories. It had been a declared limit.

**Symptom.** Without any fault, a `CALL` client that followed the protocol's rules read a participant's state from before its own trade.

**Cause.** Such a client cannot be told to fold its other entries, and the router still answered its reads by them.

**Fix.** Every read of such a connection is fresh. "Only on shards that have had a trade" is unsafe, because a lagging follower does not know of the first one.

**Exported tokens.** A token that the Java client of 0.2.0 exports could still miss a trade. It had been a limit, because no reply in that client's protocol folds another shard's entry. An independent model tester
refuted that: a further kind of entry could mean "all other entries are folded". It was not built, because that client keeps such an entry for good, and every router of 0.3.0 would refuse its calls during an upgrade.

The fix marks the entries that *can* be trusted instead. An unfolded entry has a redundant byte in its shard ID, which every earlier client drops when it exports, and one without it is read as folded.
A library of 0.3.0 that imports such a token ignores the mark, and sends the same call as for a trusted entry. So every read without `ENTRIES` is fresh. Giving the client of 0.2.0 only folded entries
would have spared those libraries, but not for the entries that it has imported, or has from an earlier router.

**Cost.** Each read of a library of 0.2.0 or 0.3.0 costs an exchange with the primary, fails while its group has none, and joins no equal read that was already sent. An unfolded entry takes one more byte, and a token of an earlier release starts with one fresh read of each shard.

**Test.** `TokenEntriesTest.callIsFreshUnlessItsEntryCoversIt`, `EarlierClientTest`, `clients/testdata/call-scenarios.txt`.

# A client without `TRANSACTIONS` missed its own trade

**Found by** an independent model tester of recorded histories. It had been a declared limit.

**Symptom.** Without any fault, a `CALL` client that followed the protocol's rules read a participant's state from before its own trade.

**Cause.** Such a client cannot be told to fold its other entries, and the router still answered its reads by them.

**Fix.** Every read of such a connection is fresh. "Only on shards that have had a trade" is unsafe, because a lagging follower does not know of the first one.

**Open.** A token that the Java client of 0.2.0 exports can still miss a trade (`EarlierClientTest`). It had been a limit, because no reply in that client's protocol folds another shard's entry. An independent model tester
refuted that: a further kind of entry could mean "all other entries are folded". It was not built, because that client keeps such an entry for good, and every router of 0.3.0 would refuse its calls during an upgrade.

**Cost.** Each read of the Java client of 0.2.0 costs an exchange with the primary, fails while its group has none, and joins no equal read that was already sent.

**Test.** `TokenEntriesTest.callIsFreshUnlessItsEntryCoversIt`.

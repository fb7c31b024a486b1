# A session failed once on each shard after `BADTOKEN`

**Found by** an independent model tester of recovery and clocks.

**Symptom.** After a forced recovery, a session that had written to four of the group's shards got four `BADTOKEN` errors.

**Cause.** Only the entry of the refused shard was invalidated.

**Fix.** All entries are invalidated. That is safe, because a missing entry makes a read fresh. It also means that the session reports only the first of its lost writes.

**Test.** `ClientRecoveryTest.badTokenInvalidatesTheEntriesOfAllShards`.

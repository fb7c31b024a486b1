# `WATCH` of a hash that one transaction creates and empties

**Found by** an independent tester of the data path. After `WATCH` of an absent key and another client's `TXN` of `HSET` and `HDEL`, `EXEC` ran.

**Cause.** Consecutive steps on a hash save it once. The empty hash then deleted a key that had never been saved, which recorded no deletion.

**Fix.** A modified hash that ends empty always records its deletion. Strings are saved by each step, and were not affected.

**Cost.** One more small row in such a write.

**Test.** `ExecTest.watchNoticesHashThatOneTxnCreatesAndEmpties`.

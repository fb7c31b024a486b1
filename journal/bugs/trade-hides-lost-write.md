# A trade hid a lost write from its session

**Symptom.** After a forced recovery of a participant's group, the session of a trade read the state before that trade without `BADTOKEN`. So did a session that had
lost an ordinary write, and had then seen any trade. A restore was not affected, because it changes the cluster ID.

**Cause.** For P7, a reply that may show a transaction dropped the session's other entries. A missing entry makes a read fresh, but no shard can refuse it. The
participants never got an entry.

| Option | Result |
|---|---|
| Keep the exact sequence, and mark the entry as fresh | It misses a lost `TXNRESOLVE`, whose sequence follows the reply. Raising it to the prepare sequence hides an older lost write. |
| One time of the last drop in the token | Depends on clocks, in three client libraries |
| **Fold the entries**, as for the Java client of 0.2.0 after a split | Chosen. Nodes already refuse a folded entry after any later forced recovery. |

**Cost.** A folded entry takes 9 bytes and its shard ID, so a token holds about 35. A session can get one `BADTOKEN` from a recovery that lost none of its writes. `CALL` needs a
push with the participants. A read-only transaction folds entries during an upgrade too, so routers send them as negative numbers, which a node of 0.2.0 accepts.

**Gain.** A missing entry had made every reply of a shard with a past transaction drop the others, so a session that alternated between two such shards read fresh
forever. A folded entry keeps its sequence, so only a later transaction folds the others.

**Covered later.** An entry that a full token [evicts](evicted-entry-hides-lost-write.md), or that `TOKENMERGE` [omits](dropped-entry-hides-lost-write.md).

**Tests.** `TradeRecoveryTest`, `SessionEntriesTest`, `clients/testdata/call-scenarios.txt`.

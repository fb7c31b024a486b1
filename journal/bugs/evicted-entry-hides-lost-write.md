# An evicted entry hid a lost write

**Found by** a review of the limits, which had listed it without a proof. Release 0.3.0 has it too.

**Symptom.** A session writes, and then uses more shards than its token or library keeps. A forced recovery loses the write, and the session reads the older value without `BADTOKEN`.

**Cause.** 512 bytes cannot hold an entry for each shard, and a shard cannot refuse a missing one.

| Summary, for each shard without an entry | Result |
|---|---|
| Open-ended at the lowest evicted sequence | Shards' sequences are not comparable. Every large session would be refused on a shard that was ever recovered, and so on each shard of a restored cluster. |
| The [time of the next recovery](router-clock-hides-recovery.md), as of the eviction | Misses a recovery between the write and the eviction |
| **That time as of the session's start** | Chosen. Nodes already refuse such an entry after any later recovery. |

**Fix.** `SessionSummaries`. The summary is the entry of the highest shard ID, which routers and libraries of 0.3.0 carry like any other. A token omits it until its first eviction, unless the session began after a recovery.
Libraries get the time in a push, and send the summary beside a call's entries. An ID below 16,384 would suit release 0.2.0 too, but in a cluster with that shard an earlier router would take the older of two entries.

A stored reply can show a write that was lost before the session began. If the router cannot check such a participant, it lowers the session's time to 0.

The same summary ends a suspected bug: a library's first call to a new pool carried no entry, although its imported token had one.

**Cost.** 14 bytes of a token's capacity. A session that has evicted a shard gets one `BADTOKEN` from any recovery of a shard without an entry, even one that it has never used. A merge drops the entries that such a token lacks.
Beside a coordinator of 0.3.0, the time is unknown, so past recoveries and restores count too. Release 0.2.0 refuses a token with a summary. A recovery below level 4 [has no time](recovery-without-a-time.md).

**Test.** `TradeRecoveryTest`, `SessionTokenTest`, `EarlierClientTest.summaryOfACallIsRefusedOnlyByALaterRecovery`, `clients/testdata/call-scenarios.txt`.

## Earlier libraries (a limit)

They evict silently. In one run, a session has written a shard and evicted its entry. In the other, the session is new. After a recovery has lost that write, both send `CALL 1 -1 0 "" GET key` on a new connection. The first
needs `BADTOKEN`, and the second a result, or no such library could use the shard again. No peer applies, because Valkey and Kvrocks have no tokens.

A model that had not written this argument tried to refute it, from the libraries' code. The router decides what a library stores, so it tried to make the two calls differ:

| Attempt | Result |
|---|---|
| Push an entry for every shard, so that only a new session sends -1 | The library evicts beyond 64, and its token beyond about 35. A push does not renew an existing entry, so it evicts the written one first. |
| Announce one shard, and keep a summary in its entry | A running library keeps the count of its first handshake. It would also ignore the entries of an imported token, and export none that another client could use. |
| Refuse each call without an entry once, and push a mark for the next | The library's own retry repeats the former entry. After `BADTOKEN` a game opens a new session, as the guide says, which would be refused forever. |
| Remember the sessions in the router | A call names none, and a session changes connections and routers |

| Case | Verdict |
|---|---|
| More shards than the token or the library holds | It holds. That includes a token that a later release has evicted from, because the library ignores the summary. |
| A trade's participant in 0.2.0 | It holds. That library has no push for entries, so a reply changes only the home's. The router could only refuse all of its trades, which release 0.3.0 executes. |
| The lookup of a trade from below level 5, without an entry | **Refuted** if a token holds all shards, and fixed: the router pushes each of them at sequence 0. In a larger cluster the first attempt above fails, and the next row applies. |
| The lookup or the retry of such a trade, with an entry from after the recovery | **Refuted** by a later review, and open. The library keeps that entry, and the [stored state is the same](retried-trade-omits-participant.md) whether the part was lost or kept. But refusing the lookup in both runs is safe, and lasts only until the library is upgraded. That was built and undone. A router cannot tell such a trade from other writes while its nodes run 0.3.0, or before the shard's first trade at level 5, so an independent model tester found that a rolling upgrade of any cluster with a past recovery refused every `CANCELREQUEST` and `GETREPLY` of that library. The retry stayed open too. `TradeRetryBeforeUpgradeTest` has the expected failure. |

The safe way is a current library, or `SESSION`. `EarlierClientTest.callWithoutAnEntryIsRefusedAfterALostWriteOnlyWithASummary`, `TradeRecoveryTest` and `TradeRetryBeforeUpgradeTest` test it.

# A forced recovery refused the folded entry of a kept write (partly open)

**Found by** an independent model tester of recovery. Release 0.3.0 has it after trades.

**Symptom.** A session wrote on one group and traded on another. The first group was recovered without a loss, and the session got `BADTOKEN`. So did one that had retried a write or merged tokens.

**Cause.** Every folded entry stood for all later sequences. Only a trade's participant needs that, because its resolution follows the reply.

**Fix.** A second, *exact* kind of folded entry. The router sends it as a fresh read with an ordinary sequence, so nodes are unchanged. In a token it is an open-ended entry whose shard ID has a redundant
varint byte: earlier routers and libraries read the stricter kind, and no format level is needed. A new top byte would be refused by their routers, and would stay in their libraries for good.
`CALL` has it with `ENTRIES`. A participant that has accepted the session's entry now replaces it, so a trade after a recovery does not revive an entry from before it.

The simulator's `KeptTokenIsAccepted` has lost its exemption.

**Cost.** One byte for each such entry. An error on one returns a token.

**Open.** This fix has caused [a regression](#the-reader-of-half-a-trade-open). A participant's entry stays open-ended until the session's next use of that shard, and so does one that [spans a failover](merge-with-later-token-hides-lost-write.md). An exact entry at the vote would accept a session
whose intent survived while its decision was lost. Telling those apart needs the intents that were open at the recovery in each lost range.

Three further designs were examined, and not built:

| Design | Why not |
|---|---|
| Store the oldest open intent in each lost range, and add a kind of entry for votes | It changes tokens, three libraries and the ranges. A trade that the fault has interrupted, which is the usual case, would still be refused. |
| Answer a trade after its resolution, with exact entries | Every trade would take a third durable write in series, and wait for a participant that has failed after its vote |
| Let `TOKENMERGE` ask the shard whether it accepts the lower sequence | A merge would wait for shards, and search a key for each of them on the event loop |

An independent model tester of this fix found two more cases. The participants of a read-only `TXN` are now exact, in the push too. But a library cannot send the participants' entries with `GETREPLY`,
so it widens its former entry, which may precede a past recovery; that case has no test.

`OperatorRecoveryTest.recoversAGroupFromItsLastDisk` failed once on a busy host with `BADTOKEN` in a wallet's read. By the code, the loss of the primary had separated a trade from the read of its participant.
That test now allows this one read one refusal, and still checks its gold.

**Test.** `LosslessRecoveryTokenTest`, which has two expected failures, and `clients/testdata/call-scenarios.txt`.

## The reader of half a trade (open)

**Found by** an independent model's review of the limits. A session reads one half of another session's trade, a forced recovery loses the other half, and the session reads the value from before the trade there.
Release 0.3.0 refused it if it had an entry for that shard, because the read made that entry open-ended. Without an entry, neither release does.

Two attempts were built in the router and the Java library, and undone. Both refuse the reader that has an entry. But they also refuse a session that has lost nothing and is the only one that trades, so
`OperatorRecoveryTest.recoversAGroupFromItsLastDisk` failed.

| A reply that may show a transaction makes the other entries open-ended | Failed runs | Cause, by the code |
|---|---|---|
| Unless it is that of the session's own `TXN` | 1 of 1 | The read of a participant reports the resolution of the session's own trade like any other |
| Nor if the call has carried an open-ended entry, as that read does. This would still miss a reader's second trade. | 3 of 3 | After a restart or a move, `TransactionTable` knows only an upper bound of the last transaction's sequence. One read after the recovery then makes the entries from before it open-ended. |

One way out is to accept these refusals, as 0.3.0 did. To avoid them, a shard would have to store the sequence of its last transaction, and a reply would have to tell a session's own resolution from another's.
A session's own `TXN` can show another's trade too, so each of its parts would need the same check.

**Test.** `TradeRecoveryTest` has two expected failures. `LosslessRecoveryTokenTest.tokenThatHasReadTheParticipantOfItsTradeStaysValid` fails with the first attempt.

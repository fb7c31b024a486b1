# A forced recovery refused the folded entry of a kept write (partly open)

**Found by** an independent model tester of recovery. Release 0.3.0 has it after trades.

**Symptom.** A session wrote on one group and traded on another. The first group was recovered without a loss, and the session got `BADTOKEN`. So did one that had retried a write or merged tokens.

**Cause.** Every folded entry stood for all later sequences. Only a shard that may have a part of a trade needs that, because its sequence is unknown.

**Fix.** A second, *exact* kind of folded entry. The router sends it as a fresh read with an ordinary sequence, so nodes are unchanged. In a token it is an open-ended entry whose shard ID has a redundant
varint byte: earlier routers and libraries read the stricter kind, and no format level is needed. A new top byte would be refused by their routers, and would stay in their libraries for good.
`CALL` has it with `ENTRIES`. A participant that has accepted the session's entry now replaces it, so a trade after a recovery does not revive an entry from before it.

The simulator's `KeptTokenIsAccepted` has lost its exemption.

**Cost.** One byte for each such entry. An error on one returns a token.

**Open.** This fix caused [a regression](#the-reader-of-half-a-trade), so it no longer applies after a reply that may show a transaction. A participant's entry stays open-ended until the session's next use of that shard, and so does one that [spans a failover](merge-with-later-token-hides-lost-write.md). An exact entry at the vote would accept a session
whose intent survived while its decision was lost. Telling those apart needs the intents that were open at the recovery in each lost range.

Three further designs were examined, and not built:

| Design | Why not |
|---|---|
| Store the oldest open intent in each lost range, and add a kind of entry for votes | It changes tokens, three libraries and the ranges. A trade that the fault has interrupted, which is the usual case, would still be refused. |
| Answer a trade after its resolution, with exact entries | Every trade would take a third durable write in series, and wait for a participant that has failed after its vote |
| Let `TOKENMERGE` ask the shard whether it accepts the lower sequence | A merge would wait for shards, and search a key for each of them on the event loop |

An independent model tester of this fix found two more cases. The participants of a read-only `TXN` are now exact, in the push too, if its shards have had no transaction. But a library cannot send the participants' entries with `GETREPLY`,
so it widens its former entry, which may precede a past recovery; that case has no test.

`OperatorRecoveryTest.recoversAGroupFromItsLastDisk` failed once on a busy host with `BADTOKEN` in a wallet's read. By the code, the loss of the primary had separated a trade from the read of its participant.
That test now allows this one read one refusal, and still checks its gold.

**Test.** `LosslessRecoveryTokenTest`, which has five expected failures, and `clients/testdata/call-scenarios.txt`.

## The reader of half a trade

**Found by** an independent model's review of the limits. A session reads one half of another session's trade, a forced recovery loses the other half, and the session reads the value from before the trade there.
Release 0.3.0 refused it if it had an entry for that shard, because the read made that entry open-ended. The exact fold above accepted it.

**Fix.** That part is undone, because a wrong answer is worse than a needless refusal. As in 0.3.0, a reply that may show a transaction makes the other entries open-ended (`CallResult.mayShowTransaction`).
That includes the session's own `TXN`, and the participants of a read-only one, unless no transaction has ever taken effect in its shards.

A reply also folds the other entries after a retried write, a `CALL` on several slots, or an error on an open-ended entry, where 0.3.0 did not. Those folds stay exact, or they would add refusals that 0.3.0 lacks.
The router marks them with the participant -1. A library without that mark, as behind a router of 0.3.0, takes the stricter kind.

**Cost.** The first symptom above is back for sessions that use a shard with trades. The mark is a push of about 50 bytes. Both kinds of entry make a read fresh, so reads are unchanged: in 4,000 simulated commands of 8 sessions on
4 shards, of which 6% were transactions, the routers sent 2,030 fresh reads and none to a primary, both before and after.
`OperatorRecoveryTest.recoversAGroupFromItsLastDisk` allows its trading session one more refusal, in any call.

| Attempt to keep the lossless cases | Failed runs of that test | Cause, by the code |
|---|---|---|
| Keep the fold exact after the session's own `TXN` | 1 of 1 | The read of a participant reports the resolution of the session's own trade like any other |
| Also if the call has carried an open-ended entry, as that read does. This would still miss a reader's second trade. | 3 of 3 | After a restart or a move, `TransactionTable` knows only an upper bound of the last transaction's sequence. One read after the recovery then makes the entries from before it open-ended. |

To avoid these refusals, a shard would have to store the sequence of its last transaction, and a reply would have to tell a session's own resolution from another's, for each part of a `TXN`.

**Open.** Without an entry for the shard of the lost half, neither release refuses the reader, nor the merge of its token with one that has that entry. Sending the summary after such a reply would, but only for a recovery after the session's start, and on every shard without an entry. That was not built.

**Test.** `TradeRecoveryTest`, which has the expected failure for a missing entry; `TokenEntriesTest`; `clients/testdata/call-scenarios.txt`.

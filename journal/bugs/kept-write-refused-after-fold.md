# A forced recovery refused the folded entry of a kept write (partly open)

**Found by** an independent model tester of recovery. Release 0.3.0 has it after trades.

**Symptom.** A session wrote on one group and traded on another. The first group was recovered without a loss, and the session got `BADTOKEN`. So did one that had retried a write or merged tokens.

**Cause.** Every folded entry stood for all later sequences. Only a trade's participant needs that, because its resolution follows the reply.

**Fix.** A second, *exact* kind of folded entry. The router sends it as a fresh read with an ordinary sequence, so nodes are unchanged. In a token it is an open-ended entry whose shard ID has a redundant
varint byte: earlier routers and libraries read the stricter kind, and no format level is needed. A new top byte would be refused by their routers, and would stay in their libraries for good.
`CALL` has it with `ENTRIES`. A participant that has accepted the session's entry now replaces it, so a trade after a recovery does not revive an entry from before it.

The simulator's `KeptTokenIsAccepted` has lost its exemption.

**Cost.** One byte for each such entry. An error on one returns a token.

**Open.** A session that has only *read* one half of another session's trade is no longer refused where the other half was lost. Release 0.3.0 refused it if it had an entry there. `TradeRecoveryTest` has the expected failure.

A participant's entry stays open-ended until the session's next use of that shard, and so does one that [spans a failover](merge-with-later-token-hides-lost-write.md). An exact entry at the vote would accept a session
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

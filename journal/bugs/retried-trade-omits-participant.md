# The token of a retried trade missed a participant's lost part

**Found by** an independent model tester of the session-token fixes. Release 0.3.0 has it too.

**Symptom.** A session got a trade's stored reply, a forced recovery lost a participant's part, and the session read the older value there without `BADTOKEN`.

**Cause.** The home stores the reply without the sequences of the original votes. The session had no entry for the participant if that was down during the retry, or if the reply came from `GETREPLY`.
A retry after the recovery records the sequence of a new vote, which is above the lost range.

**First fix.** A retry without usable votes added a folded entry with sequence 0 for each participant. That remains for records from below format level 5. For every retry, it would refuse each retried trade's session
on a shard that was ever recovered, and `GETREPLY` did not know the participants.

**Fix.** From level 5 the record has the original votes, and `StoredReplies` reads them after a retry, `GETREPLY` or `CANCELREQUEST`. A vote has a slot and a hash of its pool instead of a key, which an erasure of that
player would not reach. It also lowers an entry from after the recovery, which had been kept.

An open-ended entry at the original vote would refuse the retry of a *kept* trade after a recovery, which is when most retries come. So in a cluster that has had one, the router asks each participant whether it accepts
the vote and the session's entry. An exact entry would need no question, but would miss a recovery that keeps the intent and loses both the decision and the resolution.

**Cost.** 14 bytes for each participant in a record. `GETREPLY` takes a second round trip on a shard with trades, and in a recovered cluster two more, with a search for a key of each slot.

**Test.** `TradeRecoveryTest`.

**Below level 5.** The simulator's seeds with an upgrade then showed that a retry whose participants did vote still recorded those new votes, and so hid the loss. It now always records sequence 0.
That costs a `BADTOKEN` on a participant that has ever been recovered. `TradeRetryBeforeUpgradeTest` shows it.

`GETREPLY` and `CANCELREQUEST` do not know the keys of such a trade. The home now reports a record that may be one: the result of a `TXN` from before its first trade with receipts. Every other shard then counts as a participant,
through the session's [summary](evicted-entry-hides-lost-write.md). That costs such a session one `BADTOKEN` on a shard that was ever recovered or restored, and makes the later reads of its connection fresh. The same test class shows it.

**Open.** An independent model tester showed both costs during an upgrade: 476 needless refusals in a cluster with an earlier recovery. A record of level 4 has nothing that orders it against another shard's recovery.
The time of a UUIDv7 would, but a client's clock could then hide a lost part. That class has the expected failure.

One case had the evidence: if the router has only resent its own `TXNDECIDE`, as in a failover of the home, the reply shows that this attempt has committed. It now records that attempt's votes.

For the rest, no fix seems to exist, but nobody has tried to refute this. The trades X and Z have different homes, and each increments a new key of the shard P. In one run, X commits, a recovery loses its part, and Z commits.
In the other, they swap places. At level 4, both runs leave the same rows and sequences in all three shards. After the retry of X, the read of P needs `BADTOKEN` in the first run, and a result in the second.

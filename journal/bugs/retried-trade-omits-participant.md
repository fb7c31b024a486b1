# The token of a retried trade missed a participant's lost part (partly open)

**Found by** an independent model tester of the session-token fixes. Release 0.3.0 has it too.

**Symptom.** A session got a trade's stored reply, a forced recovery lost a participant's part, and the session read the older value there without `BADTOKEN`.

**Cause.** The home stores the reply without the sequences of the original votes. The session had no entry for the participant if that was down during the retry, or if the reply came from `GETREPLY`.
A retry after the recovery records the sequence of a new vote, which is above the lost range.

**Fix.** A retry that has no usable votes adds a folded entry with sequence 0 for each participant. An entry with the router's time would depend on clocks.

**Cost.** Such a session gets one `BADTOKEN` from a participant that has ever had a forced recovery, even before the trade, unless it already has an entry there.

**Open.** The retry after the recovery, and `GETREPLY`. Sequence 0 for every retry would refuse each retried trade's session on a shard that was ever recovered, and `GETREPLY` does not know the participants.
Both need the original votes' keys and sequences in the stored reply, which changes the stored format and the node's reply. That has not been tried.

**Test.** `TradeRecoveryTest.tokenOfATradeRetriedWhileItsParticipantIsDownIsRefusedWhereItsPartWasLost`. Expected failures in that class: `tokenOfATradeRetriedAfterTheRecoveryIsRefusedWhereItsPartWasLost` and
`tokenOfTheStoredReplyOfATradeIsRefusedWhereItsPartWasLost`.

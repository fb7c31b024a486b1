# A pipelined read missed the resent trade ahead of it

**Found by** an independent model tester of the clients.

**Symptom.** A client resent `[TXN, HGET]` to a router that reached only a lagging follower of the participant. The trade got its stored reply, and the read returned the state before it.

**Cause.** Only a vote raised the floor of a participant's slot, and this participant had not voted again.

**Fix.** The stored votes raise the floors. After a record from below format level 5, which has none, the connection's further reads are fresh.

**Test.** `RetriedTradeTest.pipelinedReadSeesAResentTradeWhoseParticipantHasNotVoted`.

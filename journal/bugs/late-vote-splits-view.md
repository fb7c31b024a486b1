# A read-only transaction returned half of many trades

**Found by** an independent model tester of trades.

**Symptom.** With two delays of 1.6 s, a `TXN` that read two players returned one of them 219 trades later than the other.

**Cause.** The first send of a prepare command voted, and its intent was reported and dropped. The resend stored a new intent. The router took the late first vote, and took the release of the second intent as
proof that the vote's lock had been held.

**Fix.** The release names the vote's prepare sequence, and a node confirms only that intent. It is a commit without write steps, which `ReadTransaction` checks.

**Cost.** None. The fix needs both the router and the participant's primary.

**Test.** `TradeResendTest.viewDoesNotUseTheLateVoteOfADroppedIntent` and `CommitTest.resolutionDoesNotConfirmAnIntentOfAnotherPrepareSequence`.

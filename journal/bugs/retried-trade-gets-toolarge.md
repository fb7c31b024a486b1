# The retry of an applied trade got `TOOLARGE`

**Found by** two independent model testers, of the core and of the libraries.

**Symptom.** A trade was applied, and the fields of its guards then grew to 72 MiB. Its retry got the error that means "nothing was changed".

**Cause.** A retry prepares before the home looks its ID up. A prepare command that exceeds a limit has no vote, and the router passed that error on. It was not stored either, so a delayed attempt could commit after it.

**Fix.** The router sends that error to the home as the participants' vote. The home returns the stored reply, or stores the error.

**Cost.** One more write for a refused trade with a request ID.

**Test.** `TradeResendTest.retryOfACommittedTradeGetsItsReplyAlthoughAParticipantNowExceedsALimit`.

# A token read waited for a later lock of a trade through its router

**Found by** an independent model tester of trades. Release 0.3.0 has it too.

**Symptom.** While a trade's home was down, other sessions could not read the participant's key through that router, although their tokens preceded the lock.

**Cause.** The vote raised the slot's floor, which all connections of a router share.

**Fix.** Votes raise the floors when the home has answered, because only then can a command behind the trade depend on them. After a `TIMEOUT` they do not.
Any other reply on that slot still raises the floor past the lock; avoiding that needs a second floor in each request.

An independent model tester then showed a regression: if a trade that had timed out committed, its connection's `SESSION` reads with an older token missed the participants' parts. That connection's next read of each such
slot is now fresh, and raises the floor. Raising it at the `TIMEOUT` would bring the first bug back, and a resend whose participant is down has no vote to raise it to.

**Test.** `ReadBesideTradeLocksTest`, `TradeFaultTest.sessionReadSeesTheTradeAheadOfItThatHasTimedOut`.

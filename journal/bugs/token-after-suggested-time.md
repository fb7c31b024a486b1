# An error about an ID's time did not end in the suggested time

Found by an independent model tester of stock clients. A parser that is anchored at the end did not find it.

**Cause.** The router appended the session's token.

**Fix.** This error reveals no data, so it gets no token.

**Test.** `RefusalTest.keepsTheSuggestedTimeAtTheEndOfASessionError`.

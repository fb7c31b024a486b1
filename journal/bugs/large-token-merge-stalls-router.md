# One `TOKENMERGE` stalled a router

**Found by** a design review, whose lead an independent model tester repeated.

**Symptom.** A merge of 30,000 full tokens delayed the other clients of its event loop by over a second.

**Cause.** Only the request's size bounded the work.

**Fix.** A merge takes at most 256 tokens. It is associative, so a caller can merge in steps.

**Cost.** A larger merge gets `TOOLARGE`.

**Test.** `TokenEntriesTest.mergeOfTooManyTokensIsRefused`.

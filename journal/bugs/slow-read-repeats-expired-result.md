# A retried slow read never ended once one of its keys had expired

**Found by** an independent model's history check.

**Symptom.** With a read ID, a slow read got `TRYAGAIN` for 35 s.

**Cause.** `SlowReadResults` gave the read ID its retained result. That had an expired key, so the primary deleted the key and repeated the read, which got the same result.

**Fix.** A result that is withheld for a deadline is discarded.

**Test.** `LongCommandTest.retryOfASlowCallEndsAfterOneOfItsKeysHasExpired`.

# A burst of reads waited for a down group although the reserve was free

**Found by** a model's test of the router's credit, and listed as a known issue since.

**Symptom.** While writes for a down group filled a router's memory, part of a burst of 100 large reads of a healthy group got no reply until that outage was reported.

**Cause.** A request tried the reserve for healthy groups only once. If the burst had just used it, the request waited for ordinary credit, which the down group held, and was not woken when the reserve was free again.

**Fix.** Such a waiter is served from either (`CreditAccount.ensureGroupCredit`).

The finished parts of waiting `MGET`s could take the reserve itself, which was [another bug](retained-parts-fill-the-pool.md).

**Test.** `PausedGroupCreditTest.burstOfReadsThatExceedsTheReserveDoesNotWaitForThePausedGroup`, which was an expected failure.

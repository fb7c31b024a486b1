# A purchase ran after `NotAppliedException`

**Found by** an independent model tester of the Java client.

**Symptom.** A game server's clock was 1 h 20 s ahead, and a paused router held its purchase. The repetition with the same request ID
threw `NotAppliedException` ("too far in the future"), so the game bought anew. By the time that the router resumed, the ID was within the
limit, and the player paid twice.

**Cause.** The client took every `ERR` as valid for all attempts with one ID. This refusal precedes the lookup of the ID, is not stored, and ends with
time. `ERR unknown pool` had the same mistake, because it ends with `pool add`.

**Fix.** Both refusals give `OutcomeUnknownException` if another attempt may exist: after an unknown attempt of the call, or with the caller's own ID.
Storing the refusal instead would let one wrong clock fill a shard with records that expire years later.

**Cost.** A first call with the caller's ID and a misspelled pool also reports an unknown outcome; the client cannot know that it is the first.

**Tests.** `CallOutcomeTest.temporaryRefusalDoesNotExcludeADelayedEarlierAttempt`, and on real processes
`ExamplesTest.repetitionWithAnIdFromAFastClockNeverDeniesADelayedPurchase`.

# A retried unlock overtook a refused save

**Found by** an independent model tester of the clients. `[save, unlock]` failed in a pause of the group. Within a second the client sent
`[another save, save, unlock]`. The router refused the first and ran the other two. Commit 48bf49c7 did not have this bug.

**Cause.** The [hold of the slot](delayed-rest-of-pipeline.md) refused the new key, and listed it behind the earlier failures. Their retries were
judged only by their own errors. The same happened without a hold on a [connection without gaps](busy-connection-stays-refused.md), and behind the
16th failed write of a slot.

**Fix.** A retry must be received after the slot's last error, and no new write may have been refused since the retry's own error. A hold that has refused a write
admits none until it ends. The first rule alone fails if the pipeline arrives in several segments.

**The attempt that failed** let the exact repetition of that refused write end the hold. Another model tester showed that this write can be the unlock
(`doesNotRunARepeatedUnlockThatTheHoldHasRefused`), and that a save which was refused for another slot's timeout started no hold (`holdsTheSlotOfASaveThatWasRefusedForAnotherSlotsTimeout`).
`runsNoWriteThatWasReceivedBeforeAnEarlierErrorOfItsSlot` checks random inputs.

A migration to another event loop also lost the hold, and the fact that the connection pipelines. It now waits for the first and keeps the second.

The tester found three more ways past the refusals, and a review a fourth:

| Case | Fix | Test |
|---|---|---|
| The last of `SET k online`, `SET k offline`, `SET k online` counted as a retry of the first | Without a gap, only a request ID identifies a retry | `doesNotTakeARepeatedValueForARetry` |
| A save that guards the lock counted as a write of the lock's key | The key is that of the first writing step | `refusesADelayedUnlockBehindASaveThatGuardsTheLock` |
| A save that the router discarded for lack of memory held no slot | It holds the slots of its first arguments | `refusesADelayedUnlockBehindADiscardedSave` |
| The first retry ended the refusal, so a new write overtook the second | All must be repeated | `refusesANewWriteBetweenTwoRetries` |

**Cost.** A client that begins its retry with another key gets `TRYAGAIN` for the rest of the second. A connection without gaps that mixes new writes
and retries on one slot stays refused for longer.

**Tests.** `PipelineFailureTest.doesNotRunARetryBehindARefusedSaveOfItsOwnPipeline`, `doesNotUnlockBehindTheRefusedRetriesOfALongPipeline`, and
`RefusalTest.refusesARetryThatWasReceivedBeforeTheErrorOfALaterWrite`, which had demanded the opposite.

**Replaced** in 0.3.0; see [ordered commands wait](../ordered-commands-wait.md).

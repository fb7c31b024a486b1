# A write that got `TIMEOUT` replaced a later write of its connection

Found by an independent model tester of the runbooks. With `--ordered-timeout`, a save got `TIMEOUT`, the next save got `OK`, and a delayed send of the first then replaced it.

**Cause.** Only `completeRequest` started the `WriteResolver` that blocks the slot. A resend that waited for admission, behind the check for a hidden close or for credit, ended through `deliverResult` alone.

**Fix.** `deliverResult`, which every result passes, starts the resolver. A request that leaves the table while it is in flight keeps its unknown outcome.

**Cost.** None.

**Test.** `ShardOutageTest.blocksTheSlotOfAWriteWhoseResendWaitsForAdmissionAtItsTimeout`.

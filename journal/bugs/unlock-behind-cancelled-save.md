# A delayed unlock ran behind a save that was cancelled after its `TIMEOUT`

**Found by** a model's comparison of the router with P6, and then shown in a unit test.

**Symptom.** A save got `TIMEOUT` in an outage, and the router later cancelled it. An unlock that arrived after that ran, although neither `NOSPACE` nor `CLUSTERDOWN` had been sent.

**Cause.** `TIMEOUT` covered later input only until it was sent, and the slot was blocked only until the write's resolution.

**Fix.** After the `TIMEOUT` of a plain write, the slot's next write gets `CLUSTERDOWN`, unless another command of the slot has. A write with the caller's own ID is resent instead of cancelled, so it is never skipped.

**Cost.** One retryable error, which may come long after the outage.

**Test.** `ShardOutageTest.refusesADelayedUnlockBehindACancelledSave`.

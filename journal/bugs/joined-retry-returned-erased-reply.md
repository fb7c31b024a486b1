# A retry after `ERASETAG` shared the reply of an earlier retry

**Found by** the simulator, once its random clients sent `ERASETAG` (one seed of 4,000).

**Symptom.** A retry that began after the erasure was acknowledged got the erased reply instead of `REQIDEXPIRED`.

**Cause.** An earlier retry had looked the reply up, and waited for the confirmation of the term, whose probe was lost. The erasure committed meanwhile. The later retry had the
same ID and arguments, so the node joined it to the waiting one, and it got that reply.

**Fix.** A request joins no write that has already looked up a stored reply. It does its own lookup. Retries of a write that waits for its own commit still share its execution, because every erasure that could hide its reply commits later.

**Test.** `ErasedReplyOfJoinedRetryTest`.

# A repeated `DEL` with reordered keys ran again after `ERASETAG`

**Found by** an independent model tester of [the first fix](reordered-delete-runs-twice.md).

**Symptom.** After `DEL a b` and `ERASETAG a`, the retry `DEL b a` deleted a newer value of `b`. A test showed the same after `CANCELREQUEST`.

**Cause.** The lookup under the other hash tags took only a record with the command's digest, which an erased or cancelled record lacks.

**Fix.** Such a record refuses the command too, unless one of its tags has the stored reply, or its first tag has a record.

**Cost.** A `DEL` of several hash tags is also refused if another command used its ID under one of the other tags, and that was erased or cancelled.

**Test.** `RequestDigestsTest.reorderedDeleteDoesNotRunAfterAnErasureOrCancellation`.

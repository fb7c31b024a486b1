# A router gave an erased reply to a call that had joined its original

**Found by** an independent model tester of the core. Release 0.3.0 has it too.

**Symptom.** The reply of a `GETSET` was delayed, and `ERASETAG` was acknowledged through another router. A repetition of the request ID then got the erased value.

**Cause.** `DuplicateCalls` shared a reply that the node had sent before the repetition began, as [the node itself](former-primary-returned-erased-reply.md) once did.

**Fix.** A write shares only a reply that was requested after its arrival. It still waits for its original, and then one request answers all that have waited.

**Cost.** One more round trip for such repetitions.

**Test.** `DuplicateCallsTest.duplicatesShareOnlyAReplyThatWasRequestedAfterTheirArrival`.

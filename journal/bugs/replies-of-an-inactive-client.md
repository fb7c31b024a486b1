# A client that did not read kept other clients' large reads refused

Found by a review of the journal. A connection with a plain write is never closed for not reading, because its client would resend the pipeline.

**Cause.** All completed replies went to the connection's output at once, where they held the memory budget.

**Fix.** A read's reply above 64 KiB stays in the pipeline while the socket is blocked. If the client has been inactive for 1 s and the budget refuses something, those
replies become `TRYAGAIN`. **Cost:** that client has to repeat these reads.

**What remains.** A reply that has begun cannot be replaced, and that of a plain write cannot be fetched again. One of tens of megabytes, or those of
several such clients, can still fill a small router. Only a close would free them, at the risk of a repeated write.

**Tests.** `ConnectionLifetimeTest.discardsTheWaitingRepliesOfAClientThatDoesNotReadForAnotherClient`; `servesALargeReadWhileAnotherClientDoesNotRead` is expected to fail.

# The validation of read-only transactions ended a router

**Found by** an independent model tester of the clients.

**Symptom.** 60 connections each sent a `TXN` of 16 `MGET`s with 5,000 keys, and a router of 1 GiB ended with `OutOfMemoryError`. Four sufficed if each named the empty key a million times.

**Cause.** A read of several slots validates each key with a `WATCHED` step of about 250 bytes, five times the credit of its argument. No credit covered those steps, and a repeated key had one for each repetition.

**Fix.** The transaction validates each key once, and reserves the credit for that before it reads. An ordered one waits for it, and a `CALL` gets `TRYAGAIN`. Steps that fit in a connection's allowance, about 25, reserve nothing.
Charging those bytes with the command was rejected by reasoning: all requests that had been read by then could still have built their steps.

**Test.** `ReadValidationCreditTest`.

# The validation of read-only transactions ended a router

**Found by** an independent model tester of the clients.

**Symptom.** 60 connections each sent a `TXN` of 16 `MGET`s with 5,000 keys, and a router of 1 GiB ended with `OutOfMemoryError`. Four sufficed if each named the empty key a million times.

**Cause.** A read of several slots validates each key with a `WATCHED` step of about 250 bytes, five times the credit of its argument. No credit covered those steps, and a repeated key had one for each repetition.

**Fix.** The transaction validates each key once, and reserves the credit for that once every part has answered. Without that credit, it frees the replies; an ordered one waits for the credit and reads again, and a `CALL` gets `TRYAGAIN`. Steps that fit in a connection's allowance, about 25, reserve nothing.
Charging those bytes with the command was rejected by reasoning: all requests that had been read by then could still have built their steps.

**A regression of the first fix.** That one reserved the credit before the reads. An independent model tester of the core showed that 300 transactions with one player in a paused group then held the pool, because this
credit counts for no group: a read of 300 KB on a healthy group waited 7 to 11 s. A transaction now holds it only if it had to wait for it, or if the group stops between its two rounds.

**The wait had no deadline.** A model's review found that the wait for this credit ignored `--ordered-timeout`, because only the dispatcher checked deadlines, and it has no request of a waiting transaction. The
transaction now checks its deadline and its connection while it waits.

**Test.** `ReadValidationCreditTest`.

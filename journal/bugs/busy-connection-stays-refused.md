# A busy connection stayed refused after an outage

Found by an independent model tester of the router. A job with 20,000 outstanding writes on one connection still got `TRYAGAIN` 25 s after an outage of 2 s.

**Cause.** The refusals behind a failed write ended only when input arrived while none was unparsed.

**Fix.** The router remembers failed writes in `FailedWrites`. A write that arrives after the error with the same request ID shows that the client has read
it. The slot's refusal ends when all have been repeated in their order. Equal plain writes counted too at first, which [reordered writes](retry-overtakes-refused-save.md).
Ending the refusals at an input offset, or after a time, was rejected: the rest of a long pipeline waits in the kernels, and its unlock would run.

A model tester showed that the first attempt's `Arrays.deepHashCode` took `HSET k item2 10` for a retry of `HSET k item1 20`, so an unlock ran. The hash now
consists of two CRCs (`doesNotTakeASimilarWriteForARetry`).

**Cost.** A table of at most 32,768 slots for each event loop.

**What remains.** While input is always unparsed, a slot stays refused if its client omits a retry, or has a failed plain write or over 16 others on it.
The first input equals one long pipeline, whose later commands must not run. A refused write is also a failed one, so it refuses those received before its
own error. Judging a retry only by its own error left 1 to 2% of errors with 20,000 writes outstanding, but it
[let an unlock overtake a save](retry-overtakes-refused-save.md), and was removed. That load now keeps getting errors until its input has one gap.

No safe rule ends them. A client that always has commands outstanding sends each write before it has read the latest errors, so any write may be the unlock
behind a refused save. The router could force a gap by withholding its replies until the input is drained. That was rejected: the first writes after the gap would
overtake the last refused ones.

**Tests.** `RefusalTest.runsARetryOnAConnectionThatAlwaysHasUnparsedInput`, `runsRetriesOnlyInTheirOrderWhileInputIsUnparsed`.

**Replaced** in 0.3.0; see [ordered commands wait](../ordered-commands-wait.md).

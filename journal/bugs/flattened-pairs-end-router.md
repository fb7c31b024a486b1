# `HRANDFIELD` with `WITHVALUES` in a transaction ended a router

**Found by** an independent model tester of the clients. 0.3.0 has the same code.

**Symptom.** A RESP2 client sent `TXN 4 HRANDFIELD key -1000000 WITHVALUES` inside `MULTI`, with a reply of 66 MB. A router of 1 GiB ended with `OutOfMemoryError`.

**Cause.** RESP2 has no nested pairs. Removing that nesting split and joined the reply at each level, which made up to eight copies in millions of arrays. The credit covers [one copy](reply-copies.md).

**Fix.** `RandomFieldOptions.flattenPairs` finds the offsets of those arrays, and `RespValues.flattenPairArrays` allocates only the result. `EXEC` drops the original before its next copy.

**Test.** `PairFlatteningTest`.

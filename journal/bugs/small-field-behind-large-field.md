# A small field's reads waited behind logins

**Found by** an independent model tester of the Java client.

**Symptom.** During a burst of `HGET {id}:profile saveGame`, 358 of 400 reads of `gold` in the same key failed after 9 s.

**Cause.** The reply size was predicted from the command and the key alone. Unrelated reads also shared a prediction if 10 bits of their hashes were equal.

**Fix.** The shape includes the words of the field names, and the table compares all 32 bits. Hashing the fields alone would have ended the prediction for
a hash whose fields are players' names, so a new field inherits from its key's earlier new fields: at once if they were small, and after eight in a row if they were large.

**Tests.** `ReplySizeEstimatorTest` and `JavaClientOverloadTest.smallFieldIsNotQueuedWithALargeFieldOfItsKey`.

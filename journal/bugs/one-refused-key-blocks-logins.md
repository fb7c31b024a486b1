# One refused key blocked the other logins of its shard

**Found by** a model's review of the Java client.

**Symptom.** While a router refused every read of one key, the client's other bulk reads of that shard waited until those reads had timed out.

**Cause.** The probe was always the oldest read, which returned to the head of the queue after each refusal.

**Fix.** The probe is the read with the fewest retries, and the newest of those.

**Cost.** One pass over the shard's waiting reads every 300 ms.

**Test.** `RefusedShardTest.keyThatIsAlwaysRefusedBlocksNoOtherKeyOfItsShard`.

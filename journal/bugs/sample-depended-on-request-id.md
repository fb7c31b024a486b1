# A write's `HRANDFIELD` depended only on its request ID

**Found by** an independent model tester of the core. Release 0.3.0 has it.

**Symptom.** 200 players with equal decks drew a card in a `TXN` with the request ID `daily-reward:2027-01-10`, and all got the same one. Whoever chose an ID also chose the sample.

**Cause.** The random seed of a write was the hash of its request ID, which is unique only within a hash tag.

**Fix.** The seed also depends on the node's monotonic time of arrival and the router's call ID, as that of a read does. It stays the same for the executions of one arrival. A retry gets the stored reply, and a
trade's participant stores the seed in its intent, so nothing needs the seed of an earlier arrival. The sample is still not one for cryptographic use.

**Test.** `WrittenSampleTest`.

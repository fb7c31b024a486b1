# A router's clock hid a forced recovery from a client without `SPLITS`

**Found by** a review of the journal. Release 0.3.0 has it too.

**Symptom.** Through a router whose clock was 5 minutes ahead, the Java client of 0.2.0 read older data of a split shard without `BADTOKEN`. With a clock that was behind, new sessions were refused.

**Cause.** That client keeps one entry for all children of a root, whose sequences are not comparable. The router folded it at its own time, and the node compared that with the coordinator's time of the recovery.

**Fix.** The times of recoveries ascend in the whole cluster, and the shard map has the lowest time that the next one can get. The router folds at that value, as it was when the call began. Nodes are unchanged.
The last recovery of the reply's own shard would not do: each new session would be refused once by a sibling with a later one.

**Cost.** One field of the map. A router that has reached no coordinator since a recovery gives these clients entries that the recovered children refuse. With a coordinator of 0.3.0, the router still uses its clock.

**Test.** `RouterClockRecoveryTest`.

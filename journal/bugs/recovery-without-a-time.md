# An eviction hid a forced recovery from below format level 4

**Found by** a review of the [summary](evicted-entry-hides-lost-write.md). Release 0.3.0 has it too.

**Symptom.** At level 3, a forced recovery lost a session's write. Once the token had evicted that shard, the session read the older value without `BADTOKEN`.

**Cause.** The range of such a recovery has the time 0, which precedes every summary.

| Option | Result |
|---|---|
| Store the time at level 3 too | A node of 0.2.0 drops it, and an earlier coordinator sets none |
| Such a range refuses every summary | Large sessions would be refused on that shard for good |
| **Such a range has the time of the initial summary** | Chosen |

**Fix.** All such recoveries have one time, so no session may begin after one while another can follow. The coordinator therefore publishes a later start time only once level 4 is durable.

**Cost.** A session that began below level 4, and has evicted an entry, gets one `BADTOKEN` from a shard that was recovered or restored before it began.

**Test.** `EvictedEntryBeforeUpgradeTest`.

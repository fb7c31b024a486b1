# With a wrong clock, a router's crash failed a write with `REQIDEXPIRED`

**Found by** an independent model tester of recovery and clocks.

**Symptom.** A game server's clock was 2 h behind. Its writes succeeded, but the one that a crashing router held ended with an unknown outcome that no repetition could resolve.

**Cause.** Every write began with the wrong time, and an ID cannot be replaced after an unknown attempt.

**Fix.** The client remembers each shard's suggested offset, as a router does. One offset for all shards would let one group's wrong clocks affect the others. The process's first write to a shard still begins with its own time.

An independent model tester of this fix found that an offset from the wall clock became wrong when that clock was corrected. It is now an offset from the
monotonic clock (`RequestIdClockTest`).

**Test.** `ClientRecoveryTest.laterWritesStartWithTheSuggestedTime`.

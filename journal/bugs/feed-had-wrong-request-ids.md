# The feed repeated request IDs in an erasure, and lacked those of some trades

**Found by** an independent model tester of the backup.

**Symptom.** The line of an `ERASETAG` had every earlier order ID of the player. A trade whose home had only a guard had no line with its ID.

**Cause.** An erasure rewrites the tag's permanent request records, and each counted as its own. A write without a changed key was not printed.

**Fix.** Only records with the entry's sequence count. A home that has committed is printed, with empty `changes` if it has none.

A second tester still saw the earlier IDs in half of the erasures of a busy shard. An erasure that is rebased to a later sequence gave that to every record; it now changes only its own.

**Cost.** A consumer must accept empty `changes`.

**Tests.** `HistoryReaderTest.erasureHasOnlyItsOwnRequestId`, `rebasedErasureHasOnlyItsOwnRequestId` and `homeThatChangesNoKeyHasTheRequestId`.

# A lost store directory ends a dispute

**Found by** an independent model tester of the fixes for disputed stores.

**Symptom.** The only correct member restarted without the shard's store, and copied a wrong one. The shard then served the wrong rows, although no operator had chosen them.
A lost disk followed by a peer's rollback to commit 48bf49c7 did the same.

**Cause.** Equal digests end a dispute unless exactly one disk ID has changed. The first case changes none, and in the second the earlier release reports none.

**Not fixed.** No fix was tried.

**Test.** `DisputedShardTest.lossOfOneStoreDirectoryDoesNotEndTheDispute` is expected to fail.

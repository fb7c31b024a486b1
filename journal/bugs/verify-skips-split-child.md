# `backup verify` checked one child of a split

Found by an independent model tester of the backup. A segment of one child was deleted, `backup verify` said `intact`, and the restore failed.

**Cause.** The verifier kept the longest chain of each checkpoint, and both children have their ancestor's. It likewise skipped a history that a later one
had abandoned, the writes between a point and the next checkpoint, which the feed needs, and every segment after a missing one.

**Fix.** It keeps the longest chain of each shard, checkpoint and list of lost ranges, of which each other chain is a prefix. It also reads incomplete points
and the writes before each new checkpoint, continues after a gap, and says when it stops at 100 problems. Checking each point's own chains would take
quadratic time.

**Cost.** The check reads those further objects.

**Test.** In `ArchiveIntegrityTest`: `verifierChecksBothChildrenOfASplit`, `verifierChecksEachHistoryOfACheckpoint` and
`verifierNamesEachMissingSegmentBetweenAndWithinChains`.

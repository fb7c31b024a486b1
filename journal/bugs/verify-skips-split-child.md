# `backup verify` checked one child of a split

Found by an independent model tester of the backup. A segment of one child was deleted, `backup verify` said `intact`, and the restore failed.

**Cause.** The verifier kept the longest chain of each checkpoint, and both children have their ancestor's. It likewise skipped a history that a later one
had abandoned, the writes between a point and the next checkpoint, which the feed needs, and every segment after a missing one.

**Fix.** It keeps the longest chain of each shard, checkpoint and list of lost ranges, of which each other chain is a prefix. It also reads incomplete points
and the writes before each new checkpoint, continues after a gap, and says when it stops at 100 problems. Checking each point's own chains would take
quadratic time.

The simulator then showed a false report in one of 223 seeds: a chain began again after a gap, that point's write failed, and the next point already had
the checkpoint. A new chain now gets its checkpoint only after a written point. Between a point of release 0.3.0 and a new checkpoint, the verifier
therefore reports only altered segments.

**Cost.** The check reads those further objects.

**Test.** In `ArchiveIntegrityTest`: `verifierChecksBothChildrenOfASplit`, `verifierChecksEachHistoryOfACheckpoint`,
`verifierNamesEachMissingSegmentBetweenAndWithinChains`, `verifierReadsIncompletePointsAndTheirSegments` and `verifierSaysThatItHasStoppedAtItsLimit`.
Each random simulation with a backup ends with the verifier.

# A delayed proposal replaced an accepted pool

The design of the pool catalog admitted it, and a model reproduced it in the simulator. It takes two losses of the metadata, a clock that goes back, and a
stopped group that holds only the new pool. Two pools then had one index.

**Cause.** A primary logged a notice of the lost coordinators after their successors had rebuilt its group.

**Fix.** The notice carries the version of its sender's member list, so the fence of a rebuild stops it like a delayed list.

**Cost.** One skippable field. **Test.** `DelayedPoolProposalTest`.

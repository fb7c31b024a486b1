# The rollback of one member decided a dispute

**Found by** an independent model tester of disk faults. The member with the copy of a wrong store ran the previous release for 15 s. The correct
store was outvoted, and `GET` returned the wrong value after the next upgrade.

**Cause.** That release reports no copies, so the two equal stores counted as independent.

**Fix.** A majority ends a dispute only if all three members have reported their disk, which that release does not do. A rolled-back member knows no disputes, so
it still serves its rows, and quarantines its own store if that is the minority.

**Cost.** None. **Test.** `ScrubResultTest`.

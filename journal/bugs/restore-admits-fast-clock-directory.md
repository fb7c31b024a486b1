# A later directory with a fast clock's term was appointed

An independent model tester of the operator's tools left it out of a declared restore, and started it afterwards.

**Cause.** The abandoned terms ended at the restore's own term. An emptied spare also counted as the blank peer that explains an unknown term.

**Fix.** A log after the backup's term is abandoned, without an upper bound, if its member list is older than the restore's. Only a listed member counts
as a blank peer.

**Cost.** One skippable field. **Test.** `AbandonedHistoryCases.absentDirectoryWithTheTermOfAFastClockIsRefusedAfterADeclaredRestore`.

# A restore that had lost its coordinators named no next step

**Found by** an independent model tester of the operator's tools.

**Symptom.** The only coordinator lost its disk during the download. The repeated restore asked for `cluster upgrade`, and then waited until its timeout.

**Cause.** Only the metadata knows of a restore. The rebuilt groups have no shards, so the check for an empty cluster never completes.

**Fix.** The command fails, and says to create the cluster again, as does the manual. That loses nothing, because the archive has all of its data. Continuing by itself was rejected: the same reports come from a cluster whose other groups are down.

**Test.** `ArchiveRestoreTest.restoreThatHasLostItsCoordinatorsNamesTheNextStep`.

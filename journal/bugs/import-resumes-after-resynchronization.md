# An import resumed although its replica had resynchronized

**Found by** an independent model tester of other systems' bug reports.

**Symptom.** A repeated import from a replica exited with 0, and left 33,079 keys outdated.

**Cause.** A full resynchronization changes neither `run_id` nor the count of changes.

**Fix.** The source's identity includes its replication ID, and a replica's offset.

**Cost.** An import from a replica rarely resumes, because the primary's pings advance the offset.

**Test.** `TransferFaultTest.importBeginsAgainAfterAFullResynchronizationOfItsReplica`.

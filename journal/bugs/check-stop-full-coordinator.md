# `check-stop` counted a coordinator with a full volume

**Found by** an independent model tester of disks and the operator's tools.

**Symptom.** `problems` was empty, the command approved stopping another coordinator, and failover then ended.

**Cause.** The disk check overwrote one byte, which needs no space, and ignored errors.

**Fix.** The check creates and deletes its file. A failure is reported as a very long delay, which the previous release understands too. The member does not withdraw: on a shared
volume, all three could do so on outdated reports, and none could store its list to return.

**Test.** `ZooKeeperMetadataStoreTest.reportsADiskThatCannotCreateAFile`.

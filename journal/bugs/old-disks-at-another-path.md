# Two old disks at another path lost a write, although their records existed

**Found by** an independent model tester of the failover rules.

**Symptom.** The two members with the last write returned on snapshots with a new `--data-dir`. The group served the older value.

**Cause.** A continuity record was found only by its data directory's path.

**Fix.** A start also reads the records that its disk ID has left at other paths. They can show a missing entry, but never supply the continuity ID. Each file stores its path, so no format changes.

**Cost.** If a copy of a disk has run further on the same host, without a restore, the original counts as old, and a group of such disks needs `group recover`. Its host has the same records as one whose
current disk was moved and then lost. The acceptance test of a copy beside its original now gives the copy its own records, as on another host.

**Tests.** `ContinuityRecordTest.oldDisksAtOtherPathsStopTheGroup`, `ContinuityDirectoryTest.findsTheRecordsOfADiskAtOtherPaths`.

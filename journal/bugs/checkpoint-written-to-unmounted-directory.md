# A short unmount made every later restore point unrestorable

Found by an independent model tester of the backup. The file system of a `file://` archive was unmounted for 5 s during a checkpoint. Two parts went into
the empty mount point, the checkpoint counted as complete, and `backup status` showed restore points that lacked them.

**Cause.** An upload looked for the marker once, and each write created its directories. `backup start` also wrote a new marker for a running backup, and
the coordinator continued its chains in whatever directory it found.

**Fix.** No write creates the cluster's directory. A running backup never writes the marker. A member uploads only beside the coordinator's last point, and
the coordinator writes a point only after that one, or reads the archive again. A marker check after each write was rejected: it misses a quick remount.

**Cost.** One read for each upload, and one listing for each point. `UploadRequest` has an optional field.

**Test.** `ArchiveIntegrityTest.openArchiveWritesNothingToAnEmptyMountPoint`; in `BackupContinuityTest`, `repeatedStartWritesNoMarker`,
`memberUploadsOnlyBesideTheLastPoint` and `archiveThatReturnsToAnEarlierStateGetsRestorablePoints`.

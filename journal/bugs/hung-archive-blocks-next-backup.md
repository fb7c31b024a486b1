# After an archive had hung, a backup to another URL stalled too

Found by an independent model tester of the backup, with a named pipe as the marker. The next backup had no restore point after 80 s.

**Cause.** A member started no upload while a call of its previous one ran. Hung calls also occupied the archive's 8 threads.

**Fix.** The bound applies within one backup, so `backup stop` and `backup start` end it, even for the same URL on a new mount. The lane starts a thread for each call.

**Cost.** Each stopped backup can leave up to five hung threads on a member, with their buffers.

**Test.** `BackupContinuityTest.hungCallsOfAStoppedBackupDelayNoUploadOfTheNext`, and `WorkerPoolsTest.hungArchiveCallsDelayNoOtherCall`.

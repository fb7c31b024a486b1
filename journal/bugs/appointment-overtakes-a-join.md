# Two old disks were appointed while the member with the write was joining

**Found by** `TwoOldDisksTest`, after another change had reordered three heartbeats.

**Cause.** All three members confirmed a new epoch, and each joined with its next heartbeat. An appointment considered only joined members, so two old logs that excluded the third could be appointed
although its report had shown a later log.

**Fix.** A log that is not known to be complete must also reach the log of each listed disk that is waiting to join.

**Cost.** Such a group waits if that member is ahead and its disk hangs.

**Test.** `TwoOldDisksTest.noOldDiskIsAppointedWhileTheMemberWithTheWriteJoins`, and the mutant `AppointBeforeJoinOfLaterLog`.

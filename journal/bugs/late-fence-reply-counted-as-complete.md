# A late fence reply of an old disk counted as a complete log

**Found by** the simulator: 7 of 25,000 seeds at commit 8feaf65e broke `CompleteLogHasAcknowledgedEntries`, such as 7005099.

**Symptom.** A member on an old disk answered a fence, and then caught up with the new primary. When its reply arrived, the coordinator would have taken the reply's
short log as complete. In each of the seven seeds the term had its primary by then, so no appointment used the reply, and no write was lost.

**Cause.** A vote joins a fence reply with its sender's latest heartbeat, which may describe a later log.

**Fix.** A heartbeat proves a reply's log complete only if that log has not grown since. Exempting late replies in the checker would have left the rule to depend on
the order of an attempt's steps. The checker now asks about the reply as an appointment does, so it also covers replies that call themselves verified.

**Test.** `ContinuityRecordTest.lateFenceReplyOfAnOldDiskIsNotCompleteAfterItHasCaughtUp`.

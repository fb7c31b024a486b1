# Request records and receipts accumulated under frequent restarts

**Found by** a model that ran `tools/soak.py` for 6 minutes after it had gained trades and a backup.

**Symptom.** The storage nodes' descriptors rose from 260 to over 400. Each compaction of level 0 added a small file of request records, whose keys ascend, so that no later compaction rewrote it.

**Cause.** The first guess was the retention, but the soak sets that to one minute. A listing of one store's files in the seventh minute showed every record since the start, and no range deletion.
Records were freed only by the [confirmed clocks](../watermark-expires-ids.md) of two members, which takes ten minutes of uptime each. The soak killed two members of each group about every five minutes.
The manual still had a removed rule by which one such clock sufficed.

**A failed attempt.** The files were bounded by the retention, plus the time for which a group lacks two such members. The product stayed unchanged: one confirmed clock that is wrong, and a short error of the others, would otherwise refuse current IDs.
For one run, the soak gave the kills of each group's second member to its third, and ran for at least 30 minutes. The number of faults and the rule for a flat figure were the same. It then never killed two different members of a group.

In one run at 600 operations/s on four shared cores, with 36 kills and 67 pauses, the descriptors fell from 583 to 317 in the eleventh minute and stayed flat. No client check failed.

That run failed on one node's disk use, which rose from 162 to 196 MiB. Its stores had every receipt of a trade since the start. `ReceiptRetention` freed none for 30 minutes after an election, because a forced recovery
may have ended just before it.

An independent model found that the changed kills excuse unbounded growth under frequent restarts. The soak got its former workload again.

**Fix for request records.** The invariant is that no error of the clocks that is shorter than ten minutes frees a record. That needs ten minutes of observations, but not by one process. The primary tracks the minimum of the time that
two members have passed, advanced by monotonic time (`ClockHistoryTracker`). After a whole period, that minimum is confirmed. Each clock probe and each `FollowRequest` carries the history, and the longer copy wins. A member also stores it
every 30 s until its own clock is confirmed. A delayed or stored copy only lags, which is safe. Since the observations have gaps, the history counts only beside the clock of a router that has written in the term.

| Rejected by reasoning | Why |
|---|---|
| Store the offset between the wall clock and the monotonic one | It proves nothing after a reboot |
| Restart the period at each step of the group's time | Delayed readings and downtime look like steps |
| Store the history for as long as a process runs | An idle node would never stop writing |

**Fix for receipts.** The metadata has the remaining hold and the recovery that it belongs to (`ReceiptHoldRecord`). The groups report their recoveries, so after old or lost metadata the hold begins again. A cluster without a recovery has no hold.
A new coordinator sends its first expiry once every group is healthy, for receipts that are another five minutes older.

**Result.** One run of the unchanged soak, for 30 minutes at 6,000 operations/s on four shared cores, passed with 30 kills and 52 pauses. The descriptors of the two sampled members fell from 386 and 420 to 313 and 310 in the eleventh minute.

**Cost.** A state file, a metadata record, and two optional fields that 0.3.0 skips. After a recovery, one metadata write every 5 s for 30 minutes. Each election can cause one compaction of each shard's receipts.
Below format level 5, a restart of all members at once loses the history, so records still accumulate if that happens every ten minutes.
The history makes no progress if no member ever lasts 30 s.

**Tests.** `tools/soak.py`, `ClockTest`, `WrongClockTest.expiredRecordIsFreedAlthoughEachMemberRestartsEverySixMinutes` and the two tests after it, and `HalfDoneTradeTest.receiptsAreDiscardedAlthoughACoordinatorWasElectedMeanwhile` and the test after it.

# A token read waited for a later lock once the key's deadline had passed

**Found by** an independent model tester of trades.

**Symptom.** While a trade's home was down, a session from before the trade got no reply for a locked key whose deadline had passed.

**Cause.** The read ignored the lock but recorded the deadline. The primary then tried to delete the key, and that write waited for the lock.

**Fix.** A locked key does not expire, so the read does not list it, and `SHARDEXPIRE` skips it as the sweep does. The read still records its use of the time; otherwise a follower would answer `TTL`.

**Test.** `ReadUnderLockTest.lockedKeyIsNotReportedAsExpired` and `deletionOfExpiredKeysSkipsALockedOne`.

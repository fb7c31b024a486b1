# A primary whose store applied nothing kept its role

**Found by** an independent model tester of client histories. With an apply delay of 60 s on the primary, no write succeeded for 30 s, and `status` was healthy.

**Cause.** A primary with a full tail refuses writes before its log, so it reported no stalled commit. The comparison of the members' stores measured only the
wait for a worker thread, and those were idle.

**Fix.** Every member reports the time for which its tail has been full as such a wait. The coordinator therefore switches over only if the followers'
stores keep up, and with its usual backoff.

**Cost.** A follower whose tail alone stays full for about two seconds is also marked as slow.

**Test.** `SlowWriteTest.primaryWhoseStoreAppliesNothingIsReplaced`.

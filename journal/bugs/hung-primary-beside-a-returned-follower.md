# A primary with a hung disk was kept if a follower returned during the hang

**Found by** an independent model tester of replication, on real processes.

**Symptom.** No write succeeded, although both followers ran with intact disks.

**Cause.** Beside an unverified follower, a commit stall counted only if both followers had synced the next entry. The returned one never received it,
because the primary could not store the member list that names it.

**Fix.** The stall counts if one follower has synced the entry, and the other has nothing up to it left to sync.

**Cost.** None.

**Test.** `FailoverLivenessTest.primaryWhoseDiskHangsIsReplacedWhenAFollowerReturns`.

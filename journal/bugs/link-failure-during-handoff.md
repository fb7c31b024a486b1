# One failed link during a handoff stopped a shard

**Found by** an independent model tester of the core.

**Symptom.** The link between the two primaries failed while the handoff committed. The shard answered `TRYAGAIN` until the link returned.

**Cause.** The coordinator relayed the handoff from the source's report, which has none of the last writes. A target that lacked some had to ignore it.

**Fix.** While the target is silent, the source also sends its whole notice to the coordinator, which forwards it. A coordinator of commit 48bf49c7 ignores that message.

**Test.** `HandoffTest.coordinatorRelaysTheWriteIfTheGroupsCannotReachEachOther`.

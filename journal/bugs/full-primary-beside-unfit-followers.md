# A full primary kept its role after disk stalls of its followers

**Found by** an independent model tester.

**Symptom.** Each follower had had a disk stall in the last 10 minutes. The primary's volume filled, and all writes timed out.

**Cause.** The primary held writes for a switchover, and the coordinator chose no follower that was marked unfit.

**Fix.** A full primary takes no write, so its successor may be unfit. A fit one is still preferred. A primary that is only low on space, or has a damaged
shard, still serves and keeps the former rule. It costs nothing.

**Test.** `DiskSpaceTest.fullPrimaryHandsOverAlthoughEachFollowerHadADiskStall`.

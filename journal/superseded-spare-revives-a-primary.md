# Old metadata and a superseded spare revived a deposed primary

**Found by** an independent model tester of the fix for [a deposed primary's new disk](deposed-primary-gains-a-new-disk.md).

**Symptom.** A primary and a spare that it was rebuilding were cut off together. The replaced member got its position back, and the group took writes. Then those two members
stopped, and the coordinators returned to disks from the time of the replacement. The former primary served old data, and acknowledged a write.

**Cause.** Commit edcdc399 stored the confirmation of a blank process for later coordinators. It holds only while that process keeps its position, and old metadata does not show that it has lost it.

**Fix.** That commit was reverted, which brought its outage back. [A witness](host-crash-during-a-rebuild.md) now avoids both.

**Cost.** The returned member takes no writes while both the primary and the spare are cut off, so the first schedule no longer has a write to lose.

**Test.** `ReplacementOnOldMetadataTest`. It asserts that refusal, and repeats the schedule with only the primary cut off, and with only the spare and the follower.

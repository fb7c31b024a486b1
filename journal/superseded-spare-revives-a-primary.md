# Old metadata and a superseded spare revive a deposed primary

**Found by** an independent model tester of the fix for [a deposed primary's new disk](deposed-primary-gains-a-new-disk.md).

**Symptom.** A primary and a spare that it was rebuilding were cut off together. The replaced member got its position back, and the group took writes. Then those two members
and the routers stopped, and the coordinators returned to disks from the time of the replacement. The former primary served old data, and acknowledged a write.

**Cause.** The stored confirmation of a blank process holds only while that process keeps its position. Old metadata does not show that it has lost it.

**Not fixed.** Without the stored confirmation, one host's crash during a replacement stops the group. One rule is left to try: a confirmed blank process loses its position only if it
or the primary has acknowledged that, or in a forced recovery.

**Test.** `ReplacementOnOldMetadataTest.supersededSpareDoesNotLetADeposedPrimaryCommit` is expected to fail.

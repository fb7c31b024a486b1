# A forced recovery ignored the log of a member that old metadata lacked

**Found by** a scripted test whose timing changed: its last write no longer reached the second follower.

**Symptom.** The coordinators returned to disks from before a member's replacement. That member, the last primary, ran and had an acknowledged write that the listed ones lacked. `group recover` lost it.

**Cause.** A refused node's copy ranks below every member's unless the stored appointments prove its log. Old metadata lacks them, and the substitute from the members' logs was derived only for members.

**Fix.** A former member's log that has the last entry of the best member's log continues that history, so it is kept whole. If that best log is itself uncertain, the further writes must have unique sequences.

**Test.** `UnattendedResumeTest.forcedRecoveryKeepsTheWritesOfDisksThatOldMetadataLacks`.

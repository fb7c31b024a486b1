# The preview of a recovery on empty coordinators was empty

**Found by** a model's rerun of the case in lone-survivor-recovery.md. The preview had empty tables and said that the members must join, and the same command then recovered the group.

**Cause.** The survey asked only members that had joined. None joins while the member list is being rebuilt, and only the recovery ends that rebuild.

**Fix.** The preview also asks the running members of such a group that are not refused. The recovery itself still plans with joined, fenced members.

**Cost.** None. **Test.** `RecoveryOnEmptyCoordinatorsTest.firstPreviewListsTheOnlySurvivingDisk`.

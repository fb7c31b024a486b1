# Empty coordinators never rebuilt a serving group that had lost a disk

**Found by** a model's review of the simulator's fault limits.

**Symptom.** The group kept its primary, but admitted no replacement and had no failover until `group recover`.

**Cause.** A rebuild needed all three listed processes, because any two might both have been superseded by a later member list.

**Fix.** A serving primary and its verified follower suffice once both logs exclude the blank third member. A later term would have needed the reply of one
of the two, or clones of both, and no list takes effect in this term without its primary.

**Model check.** The identity model, extended by this rule, found a gap in the former one too: a listed blank process counted as the third member,
although the disk that it replaced could have returned and begun a later term with a clone. A blank process now confirms nothing.

**Remainder.** If one of the two has restarted as well, its disk may be old and the lost one may have had later commits. That group needs
`group recover` even with intact coordinators.

**Cost.** None.

**Test.** `GroupRebuildTest.twoMembersCompleteARebuildOnceBothExcludeTheBlankOne`, `FailoverLivenessTest.emptyCoordinatorsRebuildAGroupThatHasLostADisk`.

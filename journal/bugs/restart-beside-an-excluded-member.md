# Two intact members got no primary after both restarted beside a dead one

**Found by** a model's review of the simulator, which started a lost host again whenever its group had no primary. An independent model tester showed it on
real processes.

**Symptom.** A follower was dead and excluded. After a restart of both survivors, the group waited for it without a limit.

**Cause.** A member forgot the exclusion at a restart, and only a verified member's exclusion counted.

**Fix.** The group state stores the last change of the commit set, and a start reads later ones from the log. The more advanced of the two remaining members
is appointed if its log excludes the third in the last appointed term. Every commit since needed both, so one current disk suffices. The simulator now starts a
lost host only if a survivor restarted before the exclusion; in that case a write may be on the lost disk and on one that is old.

**Cost.** `GroupSnapshot` has a new, skippable field.

**Test.** `LostDiskTest.bothSurvivorsRestartBesideAnExcludedMember`.

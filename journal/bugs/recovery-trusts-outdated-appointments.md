# A forced recovery on old metadata revived a write that a failover had dropped

**Found by** the simulator, with seed 6054341 at d172b170, as a member that never followed again. The scripted case also read the dropped value.

**Cause.** The stored appointments ended at a former primary's term, so they proved its whole log, including entries that the next term had replaced. The recovery let that member commit them, and copied its store.
Only a route of a later term voided the appointments, and restarted or fenced members report no route.

**Fix.** A member's log of a later term voids them too. The recovery then derives the appointments from the better log, as it does with empty coordinators.

That seed, and seed 7047704 at 81a60373, pass at their commits with only this change.

**Cost.** None.

**Test.** `RecoveryWithoutAppointmentsTest.entryThatAnUnrecordedTermReplacedIsDropped`.

# Empty coordinators never rebuilt a group whose member was joining

**Found by** a model's review of the fault tests. The driver of the independent check had been changed to keep both faults apart.

**Symptom.** The coordinators lost their disks after they had listed a process, and before it had its grant. The group stayed `rebuilding`, without
failover.

**Cause.** The rebuild waited for a disk that had stored the listed incarnation, although that very process was running.

**Fix.** The listed process confirms the list itself. If the listed process has lost its disk too, the rebuild still needs `group recover`: the
identity model shows that two members cannot rule out a later list. That recovery keeps the tokens and request IDs.

**Cost.** None.

**Test.** `LostDiskTest.emptyCoordinatorsRebuildAGroupWithABlankMember`, and the forced recovery beside it.

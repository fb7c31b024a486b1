# A power loss during a rebuild needed an operator if the rebuilt member returned at a new address

**Found by** the simulator, with seed 9101892, as soon as `BlockedGroups` [no longer excused](stricter-exclusion-checks.md#after-the-write-witnesses) that wait.

**Cause.** A blank process at a new address is refused until the other two members have joined. In a new epoch they join only after its report, and the confirmation ignored refused processes.

**Fix.** The report of the rebuild's disk counts whether or not its process is refused. The refusal still keeps it from joining first.

**Cost.** None.

**Test.** `UnattendedResumeTest.rebuildingDiskReturnsFromAPowerLossAtANewAddress`.

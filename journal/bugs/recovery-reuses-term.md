# An abandoned member displaced a recovered group

An independent model tester of the operator's tools recovered a group on empty coordinators, without its most advanced member. When that member
returned, it became the primary, and the recovered members exited.

**Cause.** The recovery took the term after the running members'. The absent member already had that term or a later one, and no metadata knew it.

**Fix.** A forced recovery advances the term to the clock, as a restart of the whole group does.

**Cost.** Terms have ten digits after a recovery. The rule needs a clock that is not behind an earlier clock term of the group.

**Test.** `RecoveryOnEmptyCoordinatorsTest.recoveredGroupOutranksTheTermOfAnAbandonedMember`.

# A group stayed down after losing its primary during a rebuild, although the former member ran

**Found by** a model's review of `zones-and-spares.md`.

**Symptom.** A spare was being rebuilt, and the primary died. The group had no primary, while the replaced member ran with its disk.

**Cause.** A former member returned only beside two running members, because an earlier attempt had ended the term of a primary that was rebuilding the spare.

**Fix.** It also returns beside one member if the group has no primary and can appoint none. There is then no term to lose, and its reply lets the
remaining member be appointed through its exclusion.

**Cost.** The spare's partial copy is discarded.

**Test.** `SpareTest.formerMemberConfirmsAFailoverDuringTheRebuild`.

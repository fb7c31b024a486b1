# A clock that was always wrong misdated the points of 0.3.0

**Found by** a model's review of the fix of [misdated points](slow-coordinator-clock-misdated-points.md).

**Symptom.** If the coordinator's clock of 0.3.0 was always slow, the points' times never went back, and a restore to a time had later writes. With a fast clock, it lacked earlier ones.

**Cause.** Those points have one clock's time, and their writes have none.

**Fix.** A segment has the uploader's time of each write. `UploaderClockCheck` refuses a time if that clock puts a write next to the point, or one of the tag, over 1 s on the other side of it.
Two clocks cannot outvote each other, so it corrects nothing. The exact time of a point still selects it. If both clocks were equally wrong, the archive equals one of another time.

**Cost.** A move or a restart of the uploader can cause a refusal too, because it dates the replayed writes late. A cluster's restore to a time lists each shard's segments first. Both apply only to points of 0.3.0.

**Test.** `UndatedWritesRestoreTest`.

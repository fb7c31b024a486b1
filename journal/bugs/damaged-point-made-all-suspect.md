# One damaged restore point made all others suspect

**Found by** the model that made a scrub's differences refuse a restore.

**Symptom.** With the newest point damaged or deleted, the restore of any earlier one needed `--allow-suspect-point`, which also waives every other check.

**Cause.** Only that point listed every difference, so an archive with a new one looked like an archive without.

**Fix.** `last-point` has the differences too, and either object suffices. A coordinator that continues after a damaged point keeps them from there. An archive of 0.3.0 has none. With both objects damaged, the refusal stays.

**Test.** `SuspectPointsTest`.

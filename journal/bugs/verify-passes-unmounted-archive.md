# `backup verify` called an archive intact that had vanished during the check

Predicted by a model's design review, and shown by an independent model tester. A damaged archive was unmounted after its points were listed, and the command exited with 0.

**Cause.** A failed read was ignored if its point was no longer listed, and an empty mount point lists nothing.

**Fix.** `ClusterArchive` requires the marker for each absent object and each empty listing, for all readers. The verifier ignores a failure only if the
archive also records that the point has expired.

**Cost.** One more read after an empty listing.

**Test.** In `ArchiveIntegrityTest`: `verifierFailsIfTheArchiveIsUnmountedDuringTheCheck` and `objectsOfAnUnmountedArchiveAreNeitherAbsentNorDamaged`.

# A rebuilt disk that old metadata lacks confirms nothing (open)

**Found by** the simulator, with seed 8921377.

**Symptom.** Only the rebuilt member had stored the list with its new disk. The metadata returned to before the rebuild, and all members restarted without their records. The group waited for an operator.

**Cause.** In the new epoch, two restarted members need the third one's listed disk, or a blank disk whose rebuild the metadata has seen. This disk was neither, and an unlisted disk repairs no list.

**Attempts.** None was built. The disk's list names the incarnation that the other two list, which may identify it as the rebuilding disk. An old copy of it would have to be ruled out.

**Test.** `UnattendedResumeTest.rebuiltDiskThatOnlyItsOwnListNamesConfirmsTheGroup` is expected to fail.

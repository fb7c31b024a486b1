# A revoked join hid the replacement of a disk

**Found by** a model that read the fix for [former directories](coordinator-returns-to-former-directory.md#across-hosts), and shown in the simulator. No release had it.

**Symptom.** A member that had missed several lists stored only the range of a new epoch. After a rollback of the metadata it reported first, and the coordinator kept a replaced disk listed, although the primary reported its successor.

**Cause.** The coordinator revoked each join that the first report lacked, and gave that entry the first version of the new range. The entry, with its outdated disk ID, then outranked every change of earlier ranges.

**Fix.** A revocation keeps the entry's list version, because it learns nothing about the disk. The list's own version still rises, so members adopt it, and it wins a tie with the revoked entry.

**Test.** `ReplacementOnOldMetadataTest.revokedJoinDoesNotOutrankALaterDisk`.

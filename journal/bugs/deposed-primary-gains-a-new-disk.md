# Old metadata and an empty disk let a deposed primary commit again

**Found by** a random simulator run, as two writes with one sequence.

**Symptom.** A primary was cut off and replaced. Then the coordinators returned to metadata from before that, the successor was cut off, and the third
member lost its disk. The former primary acknowledged writes on a log without those of the later term.

**Cause.** The blank member read the old term from the coordinator, so the deposed primary verified it, and the coordinator listed its disk. Only
appointments required a second member to confirm the term.

**Fix.** A coordinator lists a new disk only after two listed disks have reported since its election, or in a forced recovery. One of any two has seen
every commit, so the new disk must also reach the more advanced of their logs. The first version omitted that, and the run still failed: the
blank member had joined just before the second report.

**Cost.** If one follower is down or blank, the other loses its disk, and a coordinator is elected before either is listed, the group's writes wait
for a listed disk or for `group recover`.

**Test.** `LostDiskTest.oldMetadataListsNoDiskThatADeposedPrimaryHasVerified`, and the mutant `ListDiskInUnconfirmedTerm`.

# A replacement on old metadata got every member refused

**Found by** the simulator, with seed 610 on commit 66cb330b.

**Symptom.** The coordinators returned to old disks, and `node replace` ran while no member of the group reached them. All members were then refused as written after a restored backup, and the group stayed down.

**Cause.** A term that was allocated without a verified member counted as following a restart of the whole group. It skipped the members' current term.

**Fix.** Terms are skipped only once a member has joined, or in a forced recovery.

**Test.** `ReplacementOnOldMetadataTest`.

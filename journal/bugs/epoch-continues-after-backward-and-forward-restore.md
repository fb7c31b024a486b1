# An epoch continues after a restore backward and forward (open)

**Found by** the simulator: seed 7200437 at commit de723cf0 breaks `EpochKeepsWrites`.

**Symptom.** Just after `cluster upgrade`, the metadata was restored, and a coordinator was elected. A further restore returned the epoch's last witnessed write, and the next election continued that epoch.
The trace has no write of entries by the coordinator in between, and ends before any client is affected.

**Cause.** By inference, the first restore preceded level 5, so that election involved no witness, and they still vouched for the former epoch. Whether the members' ranges of list versions
prevent a loss, as for [former directories](coordinator-returns-to-former-directory.md), has not been examined.

**Attempts.** None yet.

# The archive kept a store that a scrub had outvoted

Found by an independent model tester of disks. The backup took its checkpoint from a follower whose store had changed without a checksum error. A scrub
repaired that store, but later restore points still had its rows, and `backup verify` said `intact`.

**Cause.** The backup never learned of a scrub's result, so the checkpoint stayed for up to a day, or forever in a shard without writes.

**Fix.** Each cut reports the log index of the shard's last differing scrub, and each checkpoint records the one that preceded its upload. If they differ,
the checkpoint is suspect: it is replaced first, no point is a restore point meanwhile, and `backup verify` names the earlier points. The existing
`differenceIndex` was not enough, because the next equal scrub resets it, which may precede the next point. Dropping the checkpoint was rejected: during a
dispute, not even `--allow-inconsistent` could then restore the other shards.

**Second fix.** A restore still used those points, and a difference was lost if the backup was stopped or the shard left its group before the next point. A group now keeps the index for its
former shards, and each point lists every known difference. The restore of a cluster or a player compares its point with the newest one, and refuses without `--allow-suspect-point`.
Refusing only the points of the suspect checkpoint was rejected: the store may have been wrong at earlier checkpoints too.

**Cost.** Each difference uploads the shard again, even if the checkpoint was of a correct store, and the backup is late until then, or until a dispute
ends. `backup verify` fails, and their restore needs the option, until the earlier points expire. Optional fields in a cut, an upload, a point and the group's state.

**Tests.** `ScrubbedBackupTest`, `OutvotedPointRestoreTest` and `TagHistoryTest.keysFromBeforeAScrubsDifferenceAreSuspect`.

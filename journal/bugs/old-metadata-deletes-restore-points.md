# Old coordinator disks deleted restore points under a former retention

Predicted by a model's design review, and shown by an independent model tester. The retention was raised, and the coordinators later returned to earlier disks.
16 of 27 points were deleted, after which the status showed the new retention again. A stopped backup also started again.

**Cause.** The coordinator expired points as soon as it had listed them, before the members reported their newer settings. Members never reported a stop.

**Fix.** Each point has the newest retention and its version, and `Retention` deletes a point only if that rule agrees. Members report a stop too, and send
their settings before each cut, so no point is written under outdated ones. Waiting for the members' reports before an expiry was rejected: all of them may be down.
Adopting the point's settings was too, because a copy of the cluster could then shorten the original's retention.

**Cost.** An optional field in each point. After a stop, each member still sends one report every 3 s. Points of release 0.3.0 have no rule.

**Test.** In `BackupContinuityTest`: `oldMetadataExpiresNothingUnderItsRetention` and `stoppedBackupStaysStoppedUnderOldMetadata`.

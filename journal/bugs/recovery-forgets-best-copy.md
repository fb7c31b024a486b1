# A coordinator failover made a forced recovery keep less than it had shown

This journal admitted it, and an independent model tester showed it. The command printed `KEPT SEQUENCE 200`, the holder paused, the
coordinator failed, and the command ended with 100 of the 200 writes.

## Cause

The best copy that a survey had found was only in the coordinator's memory. The command's printed preview was also a separate survey, so a
holder that stopped directly after it was forgotten without any failover.

## Fix

The best copy of each shard is in the metadata, and the command carries the preview that it has printed. Carrying it alone was not enough,
because a new coordinator continues a recovery before the command reaches it. Only a new command gives a copy up.

The cost is one small metadata record for each recovered shard. Earlier releases skip the new fields.

`SurvivingCopyTest.nextCoordinatorWaitsForTheHolderOfTheBestCopy` and `recoveryWaitsForAShownCopyWhoseHolderStoppedBeforeTheCommand` show it.

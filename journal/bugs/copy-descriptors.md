# A move exhausted the descriptors of its target

## How it showed

An independent model tester of the disk code found it on real processes.
A shard of 230 small files moved to members with a limit of 300. All three exited, also at each later start.

## Cause

The coordinator assumed one file for each 8 MiB, and the receiver checked nothing.

## Fix

The receiver refuses a file list that it could not open beside its other copies and 64 further descriptors. Heartbeats report what the copies
need, so the coordinator aborts the move with the real figure, and lists a rebuild that waits for that reason.

## Cost

One skippable field in `NodeCapacity`.

## Test

`SmallVolumeTest.moveOfManySmallFilesAbortsBeforeItsTargetLacksDescriptors`

# A store never compacted again after a full volume

## How it showed

An independent model tester of the disk code found it on real processes.
After 3 s of full volumes, level 0 grew to 36 files, and writes timed out with 40% of the space free.

## Cause

RocksDB clears that error once it finds space at the path of the first store that was opened. A move had deleted that directory.

## Fix

An instance in memory, named after the permanent `stores` directory, was opened first. That recovery is [now off](close-deadlock-on-full-volume.md), so no path is needed.

## Test

`BackgroundWorkTest.compactionResumesAfterAFullVolumeAlthoughTheFirstStoreIsDeleted`

# A shard with a large manifest could not leave full volumes

## How it showed

An independent model tester of the disk code found it on real processes.
Each move aborted with `no source member can create a checkpoint`, although each reserve had 12 MB.

## Cause

A checkpoint copies the manifest, of up to 4 MiB, but released 64 KiB of the reserve.

## Fix

It releases the size of the manifest and of the memtables.

## Cost

One directory listing for each checkpoint.

## Test

`StoreFaultTest.checkpointOnAFullVolumeReleasesTheSpaceOfTheManifest`. A first test on real processes passed without the fix too, and was dropped.

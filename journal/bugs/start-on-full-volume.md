# A node could not load its libraries on a full volume

## How it showed

An independent model tester of the disk code found it on real processes.
With `java.io.tmpdir` on the full data volume, all members exited with `Cannot unpack libzstd-jni`.

## Cause

Zstandard was extracted at each start, and with systemd's `PrivateTmp` RocksDB was too.

## Fix

If both directories are on one volume, the node keeps both libraries in `native/`, and loads them from there when less than 64 MiB is free.
Each file is compared with the checksum in its jar. Releasing the reserve would not do, as its minimum is half of RocksDB's 17 MB. A hard link to
the shared file would let a restore in place overwrite code that other processes have mapped.

## Cost

18 MB in each such data directory. A node needs one start with that much free space.

## Test

`SmallVolumeTest.membersStartOnFullVolumesThatHoldTheirEmptyTemporaryDirectories`

## A new coordinator address

Another model tester found that a start also failed when `--coordinator` had a new address, because `coordinators` was rewritten before anything
released the reserve. That write now releases it, and the same test covers it.

# A flipped bit in `learned-coordinators` kept a node from rejoining

An independent model tester of storage found it. The node took the damaged addresses for its coordinators'.

**Cause.** The file had no checksum.

**Fix.** It has a CRC32C, and a process ignores a damaged file and uses `--coordinator`. The checksum is in a comment: the previous release would keep
a property while it changes the addresses, which would look like damage after a rollback. Each start rewrites the file, because another tester found that an upgraded node never got the checksum.

**Cost.** None. **Test.** `LearnedCoordinatorsTest.flippedBitInTheMemberAddressesIsDetected` and `startAddsAMissingChecksum`.

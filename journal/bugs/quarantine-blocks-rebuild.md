# A quarantine took the space of its rebuild

An independent model tester of storage found it on real processes. On a volume that was 47% full, a node's quarantine left no space for the
rebuild, and `status` said to keep it until the group was healthy, which needed that rebuild.

While a copy waits for space, the verdict now needs only what the deletion grants need: two intact live copies of each shard. It costs nothing.
`FullVolumeRebuildTest.quarantineThatTakesTheSpaceOfItsRepairMayBeDeleted` shows it.

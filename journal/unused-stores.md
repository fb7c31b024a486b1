# When a member may delete a store that it no longer uses

## Problem

About one simulator seed in 100,000 failed `SurvivingWriteIsKept`: a forced recovery abandoned a shard of which a disk had still held
a copy three seconds after the failure. In seed 33023073 on 02a796f8:

1. The target activated the shard, and the source logged `MoveOutEnd`.
2. Four milliseconds later, the target lost all three copies, and the source's members lost power.
3. The source restarted, committed `MoveOutEnd` in a new term, and deleted the only copies some seconds later.

In seed 31325933, a target that had already lost its stores activated the shard and sent the notice.

A log entry records that a store was redundant when the entry was written. A member can apply it at any later time.

## Options

| Option | Result |
|---|---|
| Send `ActivationNotice` only while the target's copies are intact | Not built. It covers the second seed, but not a notice from before the loss. |
| Keep the store for a fixed time | Not built. It moves the race, and holds the space that a drain is meant to free. |
| Ask the coordinator directly before each deletion | Chosen. It also covers an aborted import, and a shard that a forced recovery has dropped. |

The coordinator applies the rule that it already had for advice to erase a directory: two verified members of the owner report the shard
intact. A node ignores a grant for a request that is over a second old, so a pause or a restart needs a new one.

The cost is that no store is deleted while no coordinator is elected. An owner that loses all copies within about two seconds of a deletion
still loses the shard, as it would at any later time.

A survey for a forced recovery used to give up on a member of another group after 2 s. It now waits for one that reports a store of the
recovered group's shards. That change came from reading; no seed is known to need it.

## Results

Seeds 35,000,000 to 35,100,799 pass. Four scripted tests had assumed that the source's copy is gone as soon as the move ends. Two now wait
for the deletion before they destroy the target. One expects the deletion after the coordinators return. One had expected the loss of
the shard, and now requires that it is kept.

## Review

A later reading found a gap, and `UnusedStoreTest` reproduced it. A coordinator that had missed the handoff's shard reports still took the
source for the owner. The source's members report no damage of a shard that they have released, so the check passed, and they deleted the last
copies. A grant now names the owner and generation that were checked, and a member ignores it if it knows a later generation.

# A restart emptied a store that was the last copy

## How it showed

An independent model tester of forced recovery found it on real processes.
A move's source retained its store because the target had lost its disks. After a clean restart, a recovery kept 0 of its 200 keys.

## Cause

Once the saved state had released a store, nothing flushed it and no log was replayed into it. The tester's lead held too: a member that
returned behind the primary's log installed a snapshot, which discarded the only log with those writes.

## Fix

No state is saved while a store that it releases has unflushed writes. Before a snapshot that releases a store or follows a forced recovery,
the member applies the part of its log that has the snapshot's terms, and flushes. That needs the terms of discarded entries, so a log now keeps
all of them. A first fix kept only 64, and a member that had missed 70 switchovers still lost its write in the simulator.

## Cost

One more flush on each source member at the end of a move, after the freeze.
The state file, snapshots and follow requests grow by about 10 bytes for each term. Terms that an earlier release has discarded stay unknown.

## Test

`LastCopyTest`: the restart and snapshot cases

# A forced recovery dropped the logged writes of a second moved shard

A model's review of this journal predicted it, and an independent model tester showed it. A lagging follower's log ended the moves of two
shards, and every other disk was lost. The first shard kept its 200 writes, and the second none.

## Cause

`LogProjection` reported only the first store that the log released, because reaching the second used to delete the first. Since deletions
need a grant, that reason no longer held. The simulator's check excused every such store.

## Fix

The projection reports every store that any entry releases. If the appointments are lost, the log cannot take effect before the appointment,
so the new primary takes its released store back in place. It costs nothing.

`SurvivingWriteIsKept` has lost the excuse. It now also reads the disks at the moment of the loss, so a copy that disappears in the next
three seconds fails the check, unless its deletion had been granted or the simulated operator emptied that disk.

`SurvivingCopyTest.survivorKeepsTheLoggedWritesOfEveryMovedShard` shows it.

## What the stricter check found

Seed 103793 lost a shard's store on every member of its new group. The recovery continued from the former owner's copy, although the new
owner's log had all later writes. The new primary now replays its log into a fetched copy, as far as the sequences are contiguous
(`CopyReplay`). That costs one pass over the log, and only in this case. `SurvivingCopyTest.logOfTheOwnerContinuesTheCopyOfTheFormerOwner`
shows it.

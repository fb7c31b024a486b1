# A follower deleted stores that it could not copy back

## How it showed

An independent model tester of the disk code found it on real processes.
A follower was stopped for 6 s on full volumes. It returned behind the log, deleted both stores, and still had none after 90 s.

## Cause

A snapshot deleted outdated stores without a look at the space, and each copy needed a quarter of the margin beside it.

## Fix

Peers report the total size of their stores. A snapshot deletes a store only if that total fits into the free space plus the member's own stores
and log. Otherwise the member keeps its stores, and `status` names the missing space. While the whole group is short of space its data
does not grow, so a copy needs no headroom.

Keeping a minimum of log was not built: it only lengthens the outage that causes the rebuild, and takes space from compactions.

## Cost

One skippable field in `StoreReport`.

## Test

`FullVolumeRebuildTest`

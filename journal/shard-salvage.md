# One bad block on each member lost a whole shard

## How it showed

A model that audited the manual and the journal listed it as an admitted loss.
On real processes, one flipped bit in each member's store left three quarantines, and no way to serve any row.

## Cause

A store is quarantined and copied only as a whole.

## Fix

`node salvage` links the quarantines into temporary stores without compactions. It replays committed writes from the members' logs until all are at
the same sequence, then copies the rows in key order, and changes its source at each bad block. It installs the result only if it has every row.

Merging first and replaying afterwards would need no writable copies, but an appended fragment is valid only on the row that it was logged for.

It cannot restore a range of keys that is unreadable in every copy. A copy with damaged metadata, or that no log continues, contributes nothing.

## Cost

The shard is unavailable until an operator runs it.

## Test

`ShardSalvageTest`

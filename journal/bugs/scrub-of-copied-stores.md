# The scrub could outvote the only correct store

## How it showed

A model that audited the manual and the journal listed it as an admitted loss.
In the simulator, one member was repaired from an altered store, and the two then replaced the third.

## Cause

A copy and its source counted as two votes.

## Fix

Each node records which stores are copies that no scrub has confirmed. A majority with such a store decides nothing, and the shard is reported as
mismatched. A copy is scrubbed after an hour instead of a week, so later damage is still repaired. A disputed store is quarantined when a move or snapshot would delete it.

No rule can choose the correct store in that state: two independent stores differ, and both have valid checksums. An operator decides;
see disputed-shard-serves-wrong-rows.md.

## Cost

A wrong store next to a correct one and its recent copy now needs an operator too. One state file, and skippable fields in `StoreReport` and `ScrubEnd`.

## Test

`ScrubTest.copyOfAnAlteredStoreOutvotesNobody` and `snapshotQuarantinesADisputedStore`

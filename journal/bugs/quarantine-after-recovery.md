# A repair deleted the writes that a forced recovery had given up

## How it showed

An independent model tester of forced recovery found it on real processes.
A quarantine with one bad bit had the only copy of 100 keys. The node deleted it once it had the older, recovered store.

## Cause

Any intact store of the same ID counted as its replacement, even the empty one of a member that had just begun to replay the log.

## Fix

A quarantine needs the same grant as an unused store. Its reason records the committed sequence, and it is deleted only if that follows every
lost range. Keeping every quarantine after a recovery would be simpler, but would end the automatic cleanup of that shard for good.

## Cost

No quarantine is deleted without a coordinator. A store that could not be opened has no known sequence, so its quarantine stays if the shard ever had a recovery.

## Test

`LastCopyTest.repairKeepsOnlyTheQuarantineFromBeforeAForcedRecovery`

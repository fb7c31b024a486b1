# A former owner deleted the only copy of an abandoned shard

## How it showed

An independent model tester of forced recovery found it on real processes.
A member was down while its shard moved away. The target lost its disks and abandoned the shard. The member returned, and deleted its store.

## Cause

The member knew only the lost ranges in its own group's log.

## Fix

A deletion grant names the shard's lost ranges, and a store that ends in one is quarantined. The range begins at the first refused token,
because a store that ends there may hold another history.

All other places that remove files were read for the same mistake:

| Place | Result |
|---|---|
| Snapshots, repairs, verdicts, directory advice, scrubs | Each had a bug with an entry of its own |
| Advice for a directory with a missing store | It ignored that shard, whose writes the log can hold. It now counts it |
| A copy that replaces a store | Sound: it was verified and opened, and has a higher sequence |
| Incomplete stores, checkpoints, partial copies | Sound: they hold no write of their own |

## Cost

One skippable field in `DeletionGrant`. The quarantine waits for a coordinator and a live owner; the store stays until then.

## Test

`LastCopyTest.returningMemberOfTheFormerGroupQuarantinesAnAbandonedShard`

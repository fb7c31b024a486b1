# A quarantine with a shard's only copy was called deletable

## How it showed

An independent model tester of forced recovery found it on real processes.
After another group abandoned the shard, `status` changed `must be kept` to `may be deleted`.

## Cause

The verdict considered only forced recoveries of the node's own group.

## Fix

It uses the rule of the deletion grants: two intact live copies and no lost range, for the shard, or for every shard if the quarantine is a whole node.

## Cost

After any forced recovery, every whole node's quarantine is to be archived.

## Test

`LastCopyTest.quarantineOfAShardThatAnotherGroupAbandonedIsNotDeletable`

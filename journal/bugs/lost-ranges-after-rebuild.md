# Rebuilt coordinators forgot forced recoveries

## How it showed

An independent model tester of forced recovery found it on real processes.
On empty coordinators, the advice for the directory with an abandoned shard's only copy changed from `archive` to `empty`.

## Cause

Advice read the lost ranges from the metadata, and no rebuild restored them.

## Fix

The owner's `ShardReport` carries them. The same report makes the owner count as live, so no advice or grant can precede them.

## Cost

One skippable field.

## Test

`LastCopyTest.rebuiltCoordinatorsLearnThatAShardWasAbandoned`

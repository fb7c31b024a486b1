# The simulator seeds that failed at release 0.2.0

All four replay at commit a5fe9d0a. Each has a scripted test, because a seed's schedule changes with the code.

| Seeds | Violation | Wrong | Test |
|---|---|---|---|
| 730006354, 140079909 | `JustifiedDispute` | The product | `DisputedShardTest.scrubOfAFormerStoreDoesNotDisputeAShardThatHasMovedBack` |
| 97310837 | `NoSpaceOnlyOnFullVolumes` | The checker | `SpaceCheckerTest` |
| 140006119 | An administrative command did not end | The simulated operator | `SimulatedOperatorTest` |

## A scrub of a former store stopped a healthy shard

A shard moved away and back during its scrub. The former stores stay until a coordinator grants their deletion, so the scrub completed. Its `ScrubEnd` names only the shard, and applied to
the new stores: the old digests differed, and the new stores were copies, which made a dispute. Equal digests would have postponed the first scrub of the new stores instead.

A member now abandons a scrub when its shard gets another store. The primary's check suffices, because the `Activate` of the new store is logged only after its `MoveInPrepare` has committed.

The checker had met this schedule before, and was [changed to accept it](bugs/simulator-excused-disputes-and-full-volumes.md) when the former stores justified a dispute. That was a wrong guess: the dispute was of other stores.

## A report of a full volume followed the end of its limit

That the member was blank did not matter. The simulated disk reuses a measurement for 50 ms, and a member adopts it at its next tick or commit. A limit of under 30 ms was measured, and ended. The member then
reported its unchanged level `NORMAL`, adopted the measurement, and reported `FULL`. The checker had taken the first report for proof that the member had seen the limit's end.

It now also requires a measurement without a limit. The bound of four outdated reports is unchanged.

## A forced recovery waited for a restart

A replaced member had one uncommitted entry more than the others, and was never fenced. It may copy such an entry into a store only when it follows nobody, so `group recover` asked for its
restart, as step 7 of the runbook describes. The simulated operator ignored that. It now restarts that member once.

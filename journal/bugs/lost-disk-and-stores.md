# One lost disk together with damaged stores

## Problem

The random runs either lost two disks, or damaged a shard on one member. None left two members with their logs but without some of their
stores, so repair and forced recovery never met. A run of that kind was added: one disk is lost, and each other store with probability 0.4.
At least 50 of its first 400 runs left a group or a shard unavailable for good.

| Cause | Fix | Rejected |
|---|---|---|
| `group recover` waited whenever a primary could be appointed, although no follower could ever acknowledge it | It stops waiting once the appointed primary's commit has stalled | A 10 s limit for each request, tried first: a caller with a shorter timeout never reached it |
| A node answered no survey while a store was being deleted, and a snapshot that cannot complete retains its stores | Deletions do not delay the answer | Ending the snapshot for a survey, because a dry run must change nothing |
| A member that waits for a snapshot reports no damage, so the group "needed no recovery" | Only a member at the primary's commit index counts as a source of repair | |
| The holder of the only intact copy lacked a move's checkpoint, and the snapshot for that needed its own copy at a later sequence | Under a damaged primary it takes the log, and repairs the missing store | Repairing from an older copy, which needs the first sequence of each shard in the log, and copies across a recovery |
| After a restart, a log began with its oldest segment, but the terms of discarded entries were forgotten | The log begins after the first index with a known term | Reading the terms from the segments, which lengthens every start |

The last one also broke a promise without any recovery: the primary took a damaged follower's log as the continuation of a lagging
follower's store, and acknowledged writes that had no usable second copy.

With the first three fixes, 10 of 600 runs failed. With the fourth, 1 of 2,400 failed, and showed the fifth.
One of 3,000 further runs lost a write: a recovery deleted its old copy of a shard whose owner was serving, but had lost that shard on every
member. The recovery now waits for such an owner too.

## A handoff that format 1 lost

Release 0.1.0 let a handoff stand when it recovered the source, and the source then made the target activate. Format 2 takes such a shard
back during the recovery, so that rule was removed. Upgraded between the recovery and the activation, the source sent an abort instead,
and the target deleted the only copies. The rule is back, for recoveries of format 1 only.

A source that does not know the shard at all cannot tell a lost handoff from an aborted move. It sends nothing, and a second recovery
takes the shard back.

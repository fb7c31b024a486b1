# Commands that waited for a down group kept the replies of healthy ones

**Found by** an independent model tester of the router.

**Symptom.** One group was paused, and 1,500 connections each sent an `MGET` of 20 profiles, of which one was on that group. A `GET` of 50 KB on a healthy group took 13 s, until the outage was reported.

**Cause.** The replies to the finished parts counted toward no group's share, so they filled the pool and its reserve. The reads and the votes of a `TXN` did the same.

**Fix.** `RetainedReplies` counts them for the group of the first unanswered part, or for a trade's home. If other commands have used up that share, an eighth of the pool, the replies are dropped:

| Command | After the drop |
|---|---|
| `MGET`, `EXISTS`, `WATCH` | All parts are sent again once each has been answered. One that exceeds the share alone is dropped after 450 ms without a reply. |
| `TXN` | The attempt ends like a conflict, and releases its locks. The next one begins when the share has room. |

Each further round of a command may use one more share, so every command ends.

**The same mistake in pipelines.** The replies behind a command for a down group counted toward no share either. They filled the pool while the reserve for healthy groups stayed closed.
All credit of a connection with a stalled request now counts toward opening it (`CreditAccount.recordStall`), and a pipelined reply that exceeds its prediction cannot take it.

**Rejected.** Counting these bytes with the group's requests would deadlock, because the replies wait for those requests. A timer alone lets 1,000 such commands a second fill the pool before it fires.

**Cost.** A command's parts can be read more than once, also without a fault if over an eighth of the pool waits for one slow group.

**Tests.** `PausedGroupCreditTest.finishedPartsOfWaitingCommandsLeaveCreditForAnotherGroup`, whose `MGET` was an expected failure, and the other tests of that class.

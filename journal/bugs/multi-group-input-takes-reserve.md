# Commands on several groups take the reserve of the healthy ones

**Found by** an independent model tester of the router, on real processes.

**Symptom.** A group was paused for 13 s, beside a router of 768 MiB. 700 connections each sent an `MGET` of 3,200 keys, or 350 a transaction of 16 saves of 20 KB, with the last player in that group.
A `GET` of 300 KB on a healthy group waited 8 s beside the `MGET`s, and about 21 s beside the transactions. Equally large commands on one slot of the paused group did not delay it.

**Cause.** `IncompleteRequests.estimateGroupId` names the group of a request's first key. If that group is healthy, the input gets `Priority.RESERVE`, and the command keeps that credit while it waits for the down group.

**Still open.** These fixes were considered, and none was built:

| Option | Objection |
|---|---|
| Check every key that has arrived | The down group's key can be the last argument, which arrives after all credit has been granted. |
| No reserve for the input of `MGET` and `TXN` | Large commands on healthy groups alone would then wait for the outage, including the transactions of one player. |
| Fail the command once its keys are known | An ordered command would fail for memory during a failover, which it now outlasts. |
| Move the waiting command to a temporary file, and return its credit | This fixes the cause, but the command's parts share its arguments, and it must get credit again without a deadlock. |

**Tests.** `PausedGroupCreditTest.waitingCommandsThatBeginWithAHealthyKeyLeaveTheReserve` is an expected failure. `waitingCommandsThatBeginWithAPausedKeyLeaveTheReserve` differs only in the first key, and passes.

# One surviving log cannot show that its tail committed

Two known issues had this cause. Both need a forced recovery from one disk, whose appointments the coordinators lack.

## A write in a former owner's log was dropped: fixed

The surviving disk had write 1 only in its log, and a former owner's log had write 2. A write is logged as changes of rows, so it can be applied only to the rows that it
was executed on. Without proof that write 1 committed, the recovery dropped write 2.

A review called this a limit. But in the failing case the group had been healthy after the rebuild of the coordinators, and every log keeps the first index of each term. The
evidence existed, and nobody had asked for it. A coordinator whose record has a gap now asks the healthy primary once (`AppointmentRepair`), and archives the appointments that it lacks. A rebuild thus loses nothing that a later recovery needs, back
to the group's last forced recovery. Earlier terms are left out, because the log that such a recovery kept may lack terms that committed. The cost is one exchange for each such group and election.

| Alternative | Why not |
|---|---|
| Apply write 2 to the unproven rows | If another write had sequence 1, the result mixes pages of two states |
| Take the source's term in the move's plan as proof | A plan of one term can begin in the next, after that term has replaced the tail |
| Log the source's terms in the target at each move | It would also cover the case below for this one write, but adds to every move for a case in which the recovery already reports a loss |

## The coordinators and two disks are lost together: the first argument

Take members A, B and C, a shard at sequence 0, and a request R.

| | Run 1 | Run 2 |
|---|---|---|
| The primary A logs R at sequence 1, with the reply x | B stores it too, and the client gets x and the token 1 | A is cut off |
| Then | Nothing | B and C begin a term. Another client's write gets the token 1. The retry of R runs after it, with the reply y. |
| Then | B, C and the coordinators lose their disks; A and the routers restart | The same |

A's disk is the same in both runs, and no other state remains. The recovered cluster therefore gives one answer to each of these requests:

| Request | Run 1 needs | Run 2 needs |
|---|---|---|
| A read with the token 1, or a guard on the key version 1 | Success | A refusal, because that write is lost |
| The retry of R | x | y, which no process has |

Shardgate keeps the write, refuses the token and changes the version. That costs an error in run 1, where the other choice would answer wrongly in run 2. The retry gets x, which agrees with the kept data.
The safe way is to read again in a new session after `BADTOKEN`.

One change would remove the first row, though not the second: skipping sequences in every term, so that the two runs issue different tokens. It was not built. The skip must come from the clock, as no record of the missed
terms survives. Every cluster would then have 16-digit sequences after its first failover, and a token would hold about 40 shards, to save one new session after the loss of five disks.

etcd 3.4.16 makes the other choice. With one member stopped, a write got revision 3. After the loss of the other two and `--force-new-cluster`, another value got revision 3, and a transaction that was guarded by the lost
write's revision succeeded (one run).

`LostHistoryTest` has both runs and the safe way. `FormerOwnerLogTest` has the fix, and shows that the dropped write's token is refused in the remaining case.

The first version asked at every election. The additional messages changed the timing of two scripts, which then failed for reasons that remain:

- In `RecoveryDuringMoveTest`, the holder of the best copy had not learned of its last commit. The recovery waited for it to catch up, and continued without that write once the holder paused. Only a copy that a preview has chosen is remembered.
- In `RegionTest`, a router's alert caused a switchover although the partition had ended. This one was not traced.

## Refutation

An independent review by a model accepted the argument only for the retry's reply. The other two parts remain known issues, with expected failures, because this page itself names a fix for each:
a sequence skip in every term for the tokens, and the source's terms in the target's log for the dropped write. The argument also assumes that no other state remains, but a former owner's log does.

## The fix: unique sequences

From format level 4, every term that may replace entries skips sequences, with the existing restart skip. That fixed both issues, so the source's terms were not needed: if a sequence
names one write in all histories, a former owner's log that passed it without a skip proves that this write committed.

| Attempt | Result |
|---|---|
| Skip in every term | Not built. A switchover replaces nothing, and each skip adds a range to the shard's state for good |
| Skip unless the last primary's process reports the appointee's log end | 1 of 1,177 scripted cases failed: a switchover skipped because both followers had replied 0.1 ms before the primary. A planned term now waits for that reply, within its existing 100 ms |
| Commit the whole uncertain log before the former owner's log continues it | Wrong if the primary failed during the move, because its last write was replaced. The log takes effect only up to the first sequence that the other history skipped |

Cleanups and conversions used to precede the skip, and now follow it.

**Cost.** After a shard's first failover its sequences have 16 digits, so a token holds about 40 shards instead of 60 to 90. Each failover adds one range of about 30 bytes to each shard that is then written.

**What remains.** A target that activated without the last unacknowledged writes of a handoff reused their sequences, [until level 5](bugs/handoff-tail-reuses-sequences.md).
A skip by the source's successor would make its store look more recent than the target's, and one in every move would add a range for each. Level 3 is unchanged too, because a coordinator of 0.2.0 may have appointed the missed term.

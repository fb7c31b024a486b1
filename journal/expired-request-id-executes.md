# An expired request ID that executes

**Found by** an independent checker of histories. While one clock was 31 days behind, 233 unused IDs that were 11 hours old were each applied once.

**Cause.** A refusal needed every clock of the members and the router to agree, so one slow clock suspended the retention.

**Fix, in part.** A time that two confirmed members and the router have passed already frees request records. It now refuses IDs too, so one member's clock
no longer matters.

The ten minutes after two members start were first thought impossible to fix, because a downtime looks like a start with clocks that are ahead. That ignored two sources:

- One confirmed clock, a member's or the router's, excludes a short error. If the router and all reachable members, at least two, agree with it, the time is certain. Each write now carries
  whether its router's clock is confirmed, and its pending step.
- The monotonic clock outlasts a process. The member file stores its offset from the wall clock; if that is unchanged at the next start, the downtime was real.

An independent model tester found two mistakes in the first version. It let two members and the router outvote a correct member, and it let a router's step
admit expired and future IDs. That had made a correction of only the router's clock take effect at once, but a correction and a wrong step look the same, so it was undone.

The elected coordinator's clock is a third source, which each `HeartbeatAck` now carries. Once confirmed, it proves a downtime after the group and the router have rebooted. While a group's time is
uncertain, an ID that is current by that clock is not too far ahead, so a correction of only the router takes effect at once if the coordinator is right.

A stored refusal also lacked the suggested time when it was repeated with `permanent:`.

**What cannot be fixed.** Correct IDs must be accepted while any clocks are wrong for ten minutes, or the members' are ahead for longer. In two cases
every process has the same inputs as in such a fault, so refusing the old ID would refuse a correct one there:

| An expired, unused ID executes | The same inputs arise when |
|---|---|
| For ten minutes after the primary's host reboots, if the other reachable members and the router have just started too, and the coordinator was just elected | They all start with clocks that are ahead |
| Its router's process clock is behind | The members' clocks are ahead. The coordinator cannot decide that, because it may share their hosts |

A refusal is stored, and would fail a correct purchase for good. An accepted ID still executes at most once.

**Cost.** If two members have been ahead for over ten minutes, a router that is ahead too now refuses correct IDs at once, and not only once records are freed.
So does a router, member or coordinator that has been ahead that long, if all the others start with its time.

**Tests.** `WrongClockTest.oneMemberThatIsBehindLetsNoExpiredIdExecute`. That class also has the downtimes, and an expected failure for each
row above, each beside the passing test with the same inputs. `ExpiryDuringDowntimeTest` restarts all real processes.

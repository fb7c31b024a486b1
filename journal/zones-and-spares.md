# Zones and spares

## Problem

A dead host left its group one failure from an outage until an operator ran `node replace`. Nothing but a shared host name kept two
members out of one failure domain.

## Where a location is stored

In the member list, next to the address. Heartbeats alone would not do: a coordinator that is elected because its predecessor's zone was
lost must know the zone of members that it has never heard from. Routes copy the list's members, so routers learn locations without another
message, even while no coordinator runs.

## When a spare is used

A needless replacement copies 188 GB in the target fleet, and uses up a spare. Each rule prevents one kind:

| Situation | Rule |
|---|---|
| Only the coordinator cannot reach the member | The primary must have excluded it from the commit set |
| The coordinator was paused or is new | Downtime is counted in its own ticks, from its election. A stored sum [limits the effect of repeated elections](bugs/elections-postpone-a-replacement.md). |
| A zone is lost: 64 members, and a few spares | No replacement. The count starts again afterwards, because hosts return at different times. |
| A node was started for `group add` | A spare must have run for a minute. A `--spare` option was rejected: a forgotten one is noticed only in an outage. |

The thresholds, and the limit of three rebuilds, are judgments and were not measured. Rebuilds are counted as running blank members, so the
limit holds across an election without stored state.

### A wrong guess: returning the former member whenever the group needs it

The first version gave the position back to a running former member whenever the group did not serve. A script in which the primary died
during the rebuild then never recovered. The remaining follower had become primary and was rebuilding the spare. The return ended that term,
and the next could not be appointed, because a restarted member is not verified. Now the return needs a failed spare and both other
members, and `node replace` waits in that state too. The cost: such a group is unavailable until its rebuild ends or its primary's host
returns, although the former member's disk is intact.

The simulator's first fault for spares kept a host down until it was replaced, and 21 of 386 seeds failed. In 20 the group had no primary,
because another member had also restarted; the design promises no recovery from that before an exclusion. The fault now ends after 20 s in
such a group. The other seed showed a rule that skipped drained groups, which was removed.

## Primaries

A fixed preferred member for each group is simpler, but would switch back after every failover, and would not even out two surviving
zones. Counting primaries by zone, with a required difference of two, switches only when that helps and cannot oscillate.

Leaving alone the group that an operator has switched over is not enough: other groups would refill a zone that is being vacated. Such a
primary therefore still counts in its former zone as a destination, and not in its new zone as a source. That is stored, to outlast an election.

## Reads

Multiplying a far follower's cost by a factor was rejected without a measurement: it sends a fixed share of reads to another region at any load,
and 1% is enough to set the p99. The preference is instead absolute below 50% utilization, and fades to the choice by load.

## Results

One run on real processes: 3 groups in 3 zones, one router, 1,000 operations/s, 2,000 players, `--replace-after 10s`, load average 15 on 32 cores.

| Event | Result |
|---|---|
| Reads of the two groups with a follower in the router's zone | 6,445 of 6,462 were answered there |
| All members of a zone killed for 24 s or more, with a spare running | No replacement |
| The zone restarted | Its primary was switched back 60.3 s after its join |
| One follower killed | Replaced after 10.2 s, and verified after 10.6 s |

Clients saw no error, the longest write gap of a group was 297 ms, and the history passed `verify`. All processes shared one machine, so the
run says nothing about the latency that near reads save.

# A primary that only the routers cannot reach

## Problem

The failure detector takes its evidence from the members. With the routers cut off from a primary, its followers and the coordinator saw
nothing wrong: release 0.1.0 took no write for 122 s, until a manual switchover, and called the group healthy.

## Options

| Option | Verdict |
|---|---|
| Routers send writes through a follower | Not built. It adds a second write path with its own unknown outcomes, and hides the fault. |
| Every router probes every member periodically | 2,000 routers and 3,000 nodes make 6 million probes for each round, while nothing is wrong. |
| Count the routers' complaints | A router without traffic never complains, and a complaint does not show that another member is better. Every ordinary crash also causes complaints. |
| **A complaint starts a sampled survey** | Chosen. No message while all is well, and at most 32 routers asked for each survey. |

A router sends `PrimaryAlert` when writes have waited 250 ms without any message from the primary; all its groups share one message, twice a
second at most. The coordinator asks up to 16 alerting routers and 16 others to probe all three members for 500 ms, and weights the answers by
the sizes of those two sets. One uniform sample of 32 would miss a fault of 2% of the routers about half of the time.

A reply has each member's round trip time, and an alert its duration, so the same messages can later carry the evidence of a slow primary.

## Rules against needless switchovers

- The routers that gain must be twice those that lose, so a switchover cannot be undone on the same evidence.
- They must be at least two and 1% of all. With one or two routers, one suffices. A process counts once, whatever its event loops.
- If they are no majority, a second survey must agree.
- The primary must have sent a heartbeat in the middle of the probes, and reported no stall. Otherwise a pause looks like a partition.
- The interval between a group's switchovers doubles from 1 s to 2 minutes.
- The former primary stays unfit, and is surveyed every 10 s, until the routers reach it. With a fixed period, each return of the primary to its
  zone would cost another outage.

## Measured

| Case | Result |
|---|---|
| Real processes, 2,000 operations/s, both routers cut off; load average 38 to 41 on 32 cores | Write gaps of 0.92, 0.85 and 0.82 s |
| The same, one of two routers | 1.32 s |
| 30 s at saturation, 60,000 operations/s | No switchover |
| Simulator, 2,000 routers cut off | All writes acknowledged within 1.5 s, with fewer than 4 alert and survey messages for each router |

## What went wrong

- After an election, the first router to subscribe is "one of one". I made a single router wait 5 s, but tested that time at the end of the survey,
  whose router count is from its start. The simulator switched over for one router of three.
- I expected 1.5 s for 2 of 20 routers. The survey starts at the first alert and may not sample the second router, so this case took a
  further round, as did 2 of 200. The second router to alert now joins the running survey, and both cases stay within 1.5 s in the simulator.
- A sampled answer was always weighted, so one faulty router of 30 counted as two. While other routers alerted about delays of 400 ms, it
  caused a switchover. A single answer now counts as one router.

# Failure detection

## Problem

The write gap must stay under 0.5 s after `kill -9` of a primary and under 1.5 s after a pause, with no needless
failover at CPU saturation. Detection affects only availability; fencing keeps a wrong verdict safe.

## Options

| Option | Verdict |
|---|---|
| Timeout on the primary's heartbeats | Rejected: a coordinator that is paused or cut off would depose every primary at once |
| A ZooKeeper session for each node | Rejected: the same weakness, and a crash costs the whole session timeout |
| An adaptive timeout on heartbeat intervals | Rejected: it still measures the path to the coordinator, which no write uses |
| Evidence from the followers | Chosen |

The rejected options were not built. The supervisor of a group runs only when one of its members reports or
disconnects, so it has no timer that could fire after a pause, and a heartbeat costs the same in any fleet.

| Evidence | Must last | Why |
|---|---|---|
| The primary's node has a new process | 0 | A restarted primary never resumes its term |
| The coordinator has lost the primary, and the followers' connections to it closed | 0 | Independent witnesses of a process exit |
| Every running follower has heard nothing for 900 ms | 150 ms | A follower that was itself paused reports silence before it reads its socket |
| The primary has committed nothing for 2.5 s | 150 ms | A stuck disk, or a one-way partition |
| No follower knows the term's primary, or the appointee does not act as one | 1 s | Heartbeats of different members are not ordered |

## Avoiding useless terms

- A term is allocated only if the running members could be appointed. Otherwise it would end a working term.
- A primary that the coordinator still hears is replaced only if both followers are verified, since every other pair
  includes it.
- A fence without enough replies is repeated in the same term. A failed appointment needs a new term; the minimum
  interval between terms doubles from 125 ms to 4 s until a primary serves.
- A stalled primary usually has the longest log, so "appoint the most advanced reply" would appoint it again. Any two
  verified members suffice, so the coordinator waits up to 500 ms for the pair without it.

Wrong guess: a restart was first recognized only from a heartbeat that had not joined. After a restart of a whole
group the primary joins before a quorum is present, the evidence vanished, and the group waited for the 1 s rule.
The detector now remembers the restart for the term.

## Measurements

Two groups and three coordinators on one 32-core machine that other work kept saturated (load average 24 to 47),
with freshly started JVMs. One client sent `INCR` in a closed loop through a router; the figure is the longest gap
between acknowledgements. These are all the runs. They are not a benchmark on a quiet machine.

| Event | Write gap, ms |
|---|---|
| `kill -9` of the primary | 87, 75, 92, 64 |
| `SIGSTOP` of the primary | 1218, 1203, 1147, 1211 |
| `group switchover` | 181, 61, 39, 39 |
| `SIGTERM` of the primary | 18, 42, 70, 85 |

Four of the eight planned changes missed the 50 ms target; they were not profiled.

| Event on the elected coordinator | Time until another is elected, s |
|---|---|
| `kill -9` | 1.70, 1.52, 2.23, 1.88 |
| `SIGSTOP` | 3.30, 3.31, 1.73, 3.14 |
| `SIGTERM` | 0.08, 0.36, 0.38, 0.25 |

The session timeout is 1.6 s. The slow pauses match a process that also leads ZooKeeper: 1.2 s to notice, an
election, and then the whole session timeout again. A shorter session would not outlast the random delay of up to
1 s before a ZooKeeper client reconnects.

The 28 events allocated exactly the 16 expected terms, and the untouched group stayed in term 1.

## A slow primary is not a paused one

A new fleet of 1,020 processes under full load replaced 22 healthy primaries. On one machine with 448 router event loops,
single iterations of a storage node's loop took up to 1.6 s with at most 160 ms of CPU. The followers' evidence was true, but
the process was running. Some of those iterations handled no socket, so a limit on the sockets per iteration would not help.

| Option | Verdict |
|---|---|
| A longer timeout | Breaks the 1.5 s bound |
| A timeout that grows with the primary's recent stalls | The first stall has no warning, and a resumed process reports a long one |
| A longer timeout above some utilization | Breaks the bound exactly under load |
| Another thread reports the stall | Chosen. A paused or unreachable process cannot report |

While reports arrive, evidence must last 4 s, except for a closed connection or a restart. The price is that a deadlocked
event loop is replaced after 5 s instead of 1.2 s. A follower also reports at most 300 ms of silence for each of its own
ticks, since it reads no socket during a stall. The two changes were not measured apart.

| Needless failovers | Before | After |
|---|---|---|
| Six primaries and 8 or 16 busy loops on one core, four runs | 1, 1, 1, 0 | 0, 0, 0, 0 |
| The new fleet, groups, one run | 22 | 3 |

Two of those three began with 2.5 s without a commit, which a stall report excused only while one iteration of the primary lasted.
A commit needs several iterations on two members, so a recent stall of any member now delays that verdict by 4 s. A stuck disk reports no
stall. The overload itself came from the routers' probes ([fleet.md](fleet.md#a-slow-group-stayed-slow)). With both changes the new fleet replaced
no primary; the rule's own gain was not measured.

## Other groups during a failover

The other group's read p99 rose from 3-11 ms to 10-56 ms when a paused primary was replaced. To separate the suspects, the
faulty group, the other group, the router and the generator each got two cores. Two further clients read the other group,
one through the same router and one through a second router.

| Read p99 before and with a paused primary, 15 trials | Generator | Client of the same router | Client of another router |
|---|---|---|---|
| Separate cores | 3.9 to 9.0 ms | 4.0 to 7.5 ms | 3.5 to 4.5 ms |
| Shared cores | 3.6 to 7.2 ms | 3.5 to 4.5 ms | 2.5 to 3.0 ms |

So neither CPU shortage nor the new primary is the cause. It is what the two groups' requests share: the router's event
loop and the client's thread. About 1,800 writes and 3,500 fresh reads wait. Without any fault the generator's own send
delay had a p99 of up to 124 ms on two cores, so single trials say little.

The router resent the writes in one iteration and got their replies in a few more; the longest took 6 to 12 ms of CPU in four
failovers. With 64 resends per millisecond it took 6 to 9 ms in a router's first failover and at most 4 ms in later ones.
The p99 gained little or nothing: in three alternating series of 6, 15 and 15 trials, the generator's median went from 19.6
to 15.7, 11.1 to 12.7 and 11.8 to 10.2 ms. The slices stay because they bound an iteration for any number of waiting calls.
A much lower rate would push the oldest writes past their timeout.

What remains is largest in the first trial of a run (34, 16, 8, 49, 16 and 19 ms), when the code for silence, refusals and
resends runs for the first time in the router and the client. It is not warmed up.

With the faulty group and three coordinators on two cores, write gaps reached 1.54 s after a pause and once 719 ms after a
kill, the latter with tracing. The new primary's first 256 writes took 150 to 180 ms there. With the write path compiled at
startup, the same layout had at most 1,332 and 338 ms.

A probe through the same router showed where the delays fall on a 32-core machine: single stalls of 8 to 25 ms every 400 ms,
when the followers refuse their waiting fresh reads together, and again at the appointment. Commit 39f4200 reviews the calls in
slices of 128, and stops delivering one node's replies after 400 µs. The probe's stalls were then 5 to 13 ms, in one noisy run.
The generator's read p99 did not gain: 3.8 to 16.7, 3.9 to 11.5 and 3.7 to 10.3 ms, against 3.4 to 7.8, 3.2 to 14.1 and 4.1
to 11.0 ms in simultaneous runs without it. So it was reverted. What would remain to try is pacing the waiting reads on the
followers, which lengthens the failed group's outage to spare the others a few milliseconds. The
causes were found later, and are in `failover-backlog.md`.

# Other groups' latency during a failover

## Problem

The other group's read p99 must stay within 1.2 times its value before a fault. After a paused primary it doubled or
tripled, and the attempts in `failure-detection.md` had gained nothing.

## Method

A p99 of 3 s says nothing about when or where time is lost. A temporary patch recorded every operation's intended, send and
end time, and `perf` sampled all threads on the same clock. Trials were aligned at the end of the write gap and pooled. All
figures are from `bench failover` at 20,000 operations/s on three 8-core virtual machines, whose hosts' load varied: the p99
without a fault was between 1 and 8 ms. Three figures in a cell are those three machines.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The followers answered about 3,500 fresh reads at once | In the 50 ms before the first acknowledged write, 48 to 71% of the other group's reads took more than 4 ms, against 3 to 5% before the fault | `Backlog` and `FreshReadStall` |
| The router of `cluster up` had the serial collector on a 32 GiB machine | Young collections took 7 to 18 ms instead of 1, because they copied the waiting calls | Routers get 768 MiB, and so ZGC, when that fits |
| The generator's heap kept growing | From about second 55 of every run, its threads stalled for 10 ms in the kernel's page allocation, and p99 went from 3 to 10 ms with or without a fault | A young collection every 2 s |
| With that timer, a collection that grew the generator's heap stalled it for 60 to 90 ms | 6 of 60 trials had a p99 of 39 ms or more, with page faults and lock waits in the generator's threads | `bench` commits 1 GiB at startup if 16 GiB are available, which takes 0.9 s. The worst of 150 trials was then 7.7 ms |
| The review of 5,000 calls took 1.5 to 1.8 ms in every 20 | Timed in the event loop. Each call cost several dependent loads | `Call` has the fields that the review reads: 0.8 to 1.4 ms. Its effect on p99 was not measured |
| The first `Backlog` of a process loaded classes | A stall of 7 to 12 ms in most first trials | It is created with a group's first call. None of five first trials had the stall |

Each of the first two by itself, with the same generator. Seven trials of a paused primary in each cell, in a different
order on each machine; the median trial's read p99 in ms, before and with the fault:

| Router | Machine 1 | Machine 2 | Machine 3 | Worst trial |
|---|---|---|---|---|
| As before | 6.7 to 11.1 | 2.1 to 8.9 | 2.8 to 7.7 | 46 |
| ZGC | 6.0 to 10.5 | 2.2 to 3.6 | 2.0 to 5.0 | 15 |
| Backlog | 6.1 to 6.3 | 2.8 to 2.8 | 2.6 to 3.7 | 9.6 |
| Both | 5.2 to 4.8 | 2.6 to 3.0 | 1.9 to 1.7 | 30 |

These runs had the generator's timer but not its larger heap. The 30 ms was one stall of 65 ms with a send delay of 42 ms,
which matches the heap's growth. It was first mistaken for an effect of a cluster's first trial.

## The backlog

| Option | Verdict |
|---|---|
| Pace the reads on the followers | Not built. The burst hurts in the router and the client, and a follower does not know the router's deadlines |
| Keep fresh reads in the router whenever the primary is unreachable | Rejected: the followers may still reach it |
| Keep them if also a fresh read of the same shard is overdue, and none was answered for 50 ms | Chosen. The overdue reads stay in flight, so they report a move or the end of the outage. Evidence for a whole group would hide a shard's move from a stale router |
| Release at a fixed rate | 64 calls per ms is three times this whole load, and a low rate would expire the calls of a higher load |
| Release oldest first at four times the arrival rate, between 8 and 64 per ms | Chosen. At any factor above 1, no call waits longer than the oldest. Other factors were not tried |

The failed group pays for it: the mean wait of its delayed reads rose from 580 to 660 ms, and of its writes from 660 to
725 ms. The longest wait fell from 1,330 to 1,249 ms, because the first writes no longer queue behind the reads.

## Wrong guesses and what gained nothing

- Deoptimization in the client: compiling its untaken branches gave 1.7 to 1.8, 4.3 to 4.4 and 3.1 to 2.7 ms, against 2.6 to
  2.4, 1.9 to 2.6 and 2.2 to 2.6 ms without. That is within the noise, and users' clients lack the option, so it is left out.
- Without the timer, a pretouched generator heap of 1 GiB only postponed the page faults. A soft limit of 512 MiB worked as well as the timer,
  but would not fit the large scenarios.
- The followers' refusals every 300 ms needed no change: only the reads of the first 100 ms still reach them.
- The benchmark's 3 s of warm-up hid effects: the first baseline had a p99 of 237 and 3,035 ms in two runs. It is now 30 s.
  The baselines of the killed primary are still inflated, by the compilation of the restarted process.

What remains is about 20 ms around the appointment, in which the faulty group's compilers and the coordinators fill the
8 cores that all processes share.

At other loads, three trials each: with 1,000 operations/s or two in flight, the write gaps were at most 130 ms after a kill
and 1,212 ms after a pause. At 70,000 operations/s they were 154 and 1,234 ms, and no call failed in a trial. The other
group's read p99 was 107, 9.4 and 6.5 ms with a paused primary, against 5 to 6 ms; that run had the smaller generator heap and
was not repeated. Its cold cluster failed 129,000 calls in the warm-up. At 1,000 operations/s after 5 s of warm-up, three
switchovers took 61 to 72 ms.

## Planned switchover

A trace of every process's messages gave 19 ms for a warm switchover: 5 to 7 for the term in ZooKeeper, 3 to 4 for the
fence's state file, and the rest for the appointment, the session and two commits. A member's first term as primary added 7
to 26 ms for two handshakes, about 2 ms for the class of a pattern switch, and 4 to 15 ms to interpret the held writes.

| Nine new clusters each, alternating | First switchover: median (worst) | Second | Third | Above 50 ms |
|---|---|---|---|---|
| Before | 83 (103) ms | 55 (109) | 30 (51) | 17 of 27 |
| Followers connect in advance, and no pattern switch in `FollowerLink` (chosen; not measured apart) | 47 (104) | 50 (98) | 33 (49) | 7 of 27 |
| Also `-XX:-UseTypeSpeculation`, against the remaining deoptimizations | 51 (86) | 40 (93) | 32 (41) | 7 of 27 |

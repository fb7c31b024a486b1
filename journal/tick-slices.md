# Rare code on the event loop

## Problem

A profile of one group at 6,400 operations/s, 25 to 37 s after its load began on a busy machine, gave ticks, heartbeats, pings and their reflective codec 2 ms of
each member's loop for every tick of 100 ms, of which the tick itself had 1.2 ms in one piece. The profile is flat: the largest part, the peers' reports, has a sixth.
Code that runs ten times a second stays interpreted or in the profiling tier for minutes. After a collector phase it also meets an entry barrier in each method.

## Options

| Option | Verdict |
|---|---|
| Run the tick on another thread | Not built. Every part reads and changes the state that only the loop may touch. |
| Encode heartbeats on another thread | Not built. It is 8% of this work, and costs two wake-ups. |
| Read `/proc` on a worker | Built. It shares the wake-up of the existing probe of the read lane. |
| Let the loop serve its sockets after each 150 µs of a tick | Built (`SlicedTasks`). It saves no CPU time, and its effect on latency was not measured by itself. |

A tick that has not ended when the next one is due runs to its end at once. The heartbeat is in the first slice, so failure detection does not wait.

## Idle members

An idle member's loop took 4.3 to 6.0 ms/s and woke 17 to 21 times a second, 15 s after a load. Ticks were 39% of that, and the rest were heartbeats and their replies. An idle member without a store now runs
its maintenance in every fourth tick, which can save at most a quarter; that was not measured.

**An empty member does not sleep yet.** Its heartbeats every 300 ms are what the coordinator's failure detector, `FollowerLink`, `CommitSet` and `PeerReports` expect, with limits from 0.7 to 3 s. The next step is a
dormant state of a group without shards, in which one heartbeat of the process stands for its members, and which a move's offer ends.

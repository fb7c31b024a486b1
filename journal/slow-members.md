# Slow members

## Problem

On 9a8acca, a primary with a slow disk, packet loss, a delay, a starved CPU or blocked table files stayed the primary, and write p99 rose
from 22 ms to between 197 and 1,311 ms. A follower with a delay or packet loss kept 17 to 41% of the reads.

## Options

| Option | Verdict |
|---|---|
| A limit on request latency, or on its rise over a baseline | Not built. Overload raises it too, and it cannot tell whether another member would be better. |
| Commit latency | Not built. It misses a starved CPU and blocked table files. |
| Compare the three members on measurements that do not depend on their roles | Chosen |

This departs from the design, which judges a primary by its requests. Request latency now only starts the routers' survey. Every 100 ms,
each member of a busy group reports its longest log sync, its wait for a worker thread, the CPU time that its event loop lost, and its round
trip to each peer. Evidence for a member accumulates while it is three times as slow as the slower of the others, and falls at the same rate
when that is reversed, so the stalls of a shared disk cancel out. The coordinator then allocates a term without asking the slow primary.

## Measurements

Three storage nodes on separate 4-core virtual machines, three routers, 6,400 operations/s, and an open-loop probe of 300 writes/s and 300
fresh reads/s. Its normal write p99 was 11 to 20 ms, and its read p99 9 to 18 ms. Each row is one trial on 9510f9f9; the history passed.

| Fault of the primary, for 15 s | Switchover after | Write p99 from 5 s after the fault, in windows of 2.5 s |
|---|---|---|
| 100 IOPS | 0.8 s | 13 to 17 ms |
| 20 IOPS, two trials | 0.8 and 0.7 s | 13 to 38 ms |
| 10% packet loss, two trials | 2.4 and 2.7 s | 11 to 24 ms, and 54 ms in one window |
| 100 ms of delay, three trials | 0.8 to 0.9 s | 14 to 22 ms |

On one machine, a primary with 30,000 purchases/s that was stopped for half of every 20 ms was replaced after 2.3 s, and the queue was
gone a second later. On the separate machines, one that was stopped for a third of the time stayed: it lost 17% of its throughput, and the
probe's write p99 went from 27-32 to 33-36 ms. Blocked table files are covered by the simulator only.

## What failed

- **Routers alone did not notice packet loss.** They ejected a follower whose mean latency was three times the other's. With 5 or 10% loss,
  read p99 stayed at 100 to 200 ms in most windows: an event loop saw too few slow reads in a row. The coordinator now sends its verdict to
  the routers, and a follower's ejection no longer ends because the other one has a slow read. In one trial on 8e04c641, read p99 was 14 to
  25 ms with 5% loss and 15 to 19 ms with a 50 ms delay, against 13 to 20 ms without. The coordinator found the delay after 1.2 s, but not
  the loss. A single read of 75 ms now ejects too; that was not measured.
- **A bulk load moved the primary role around its group.** On four cores, the primary's own threads kept its event loop waiting. While a
  process uses more than half of the cores, only steal time counts now. Probes also queued behind large writes, which now start no survey.
  Afterwards, 55 s of saturating purchases and a 70 s run of real players with its bulk load caused no switchover.
- **Two surveys of slow answers took only 0.2 s,** so a short network delay would have changed the primary. The second now waits for
  the next alert.

## A member's own disk traffic

On separate machines, three primaries under heavy writes were replaced without a fault, because one "syncs its log slowly". Those runs were not traced, but two things made that measurement depend on the role:

- It ended when the event loop ran the sync's callback, so it included the queue of the busiest loop. It now ends on the log thread.
- A compaction, a copy or the primary's cold reads delay syncs, and 0.7 s of that is a verdict. Each member now reports its process's disk traffic, and slow syncs do not count while it
  exceeds both peers' by 16 MiB/s. A disk that is really slow cannot sustain that lead.

Comparing with the peers' own worst recent syncs was not built, because a first compaction has no such history. Only the simulator has tested the change.

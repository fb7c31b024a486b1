# The coordinator at 1,200 nodes

## Problem

With 1,200 busy storage nodes, 600 router event loops and 16,384 shards (`tools/fleet/coordinator_load.sh`), `status` took 3.0 to 3.5 s or failed. The guess was
that the status is too large. But the coordinator's event loop was saturated, at 0.98 to 1.04 cores, by 12,000 heartbeats and 12,000 timing reports a second. A status
request crosses that loop several times: for the handshake, the request, the write that proves the election, and each part of the reply.

All figures are from four cores, shared with the synthetic nodes, of a VM that other work kept busy. The load average is given because it changes the results more than most attempts did.

## Attempts

Each row is one run, with samples of 8 s.

| Change | Load average | Coordinator, cores | `status` command |
|---|---|---|---|
| None | 10 to 15 | 0.98 to 1.04 | 3.0 to 3.5 s; the request alone 0.6 to 1.9 s |
| The optimizing compiler alone | 30 | 0.96 to 1.10 | 1.7 to 3.7 s, and one failure |
| Fewer heartbeats; the command builds only the form that it prints, and compiles no pattern for each cell | 48 to 65 | 0.71 to 0.75 | 1.1 to 1.6 s, of which 0.7 s precede the request |
| Also a hash table of shards, no streams in the comparison of members, and no pass over the shards for drains | 170 | 0.64 to 0.71 | 2.2 to 4.4 s |
| Also the optimizing compiler, and reflection by method handles | 100 | 0.52 to 0.54 | 1.6 to 2.0 s |
| Final: the optimizing compiler from 768 MiB of `--memory`, native reflection, and the commit floors of all groups written together | 150 | 0.84, 0.57, 0.46 | 1.7 to 1.8 s; the request alone 0.19 to 0.20 s |
| The same, in a longer run | 150 | 0.85, 0.85, 0.56, then 0.45 to 0.52 | 1.2 to 1.4 s; the request alone 0.09 to 0.16 s |

The changes within a row were not measured apart. Method handles were left off, because their gain was not established and they cost time at each start.

At first the compiler did not help because the loop waits for memory: a lookup among the 16,384 shards of a `TreeMap` took 1.5 µs.

## Fewer heartbeats

The coordinator asks for an interval that keeps the fleet at 4,000 heartbeats a second. That changes nothing up to 400 nodes, and reaches the 300 ms of an idle node
at 1,200. A node never exceeds that, so every timeout of the coordinator stays valid. A node with evidence of a failure (`HeartbeatSchedule`) reports at every tick, so
a failover takes no longer (`HeartbeatIntervalTest`).

The price in such a fleet: the verdict on a slow primary can take twice as long, the commit floor is up to 300 ms old, and a node that stalls for 500 ms
instead of 700 ms counts as down until its next heartbeat.

600 random seeds ran with the longest interval forced. One failed, because the simulated operator did not resume a group that had lost a member and then restarted.

## Misses

- The steady CPU is at the target of half a core, not clearly below it. No run of the final code had a quiet machine.
- Replacing all 400 primaries took 1.9 s before the changes, at a load average of 15, and 4.1 and 11.2 s after them, at 150. The target is 3 s. An attempt
  to compare the two compilers at the same load gave no result, so a regression is not ruled out.
- At load averages of 180 to 220, three runs never got a ready cluster, with either compiler. In the one whose error was read, the coordinator answered nothing for 60 s after the 600
  router loops had subscribed at once. Their first maps have 10 million routes. A lead: a loop that has yet to receive its map subscribes again after 5 s, and gets another.

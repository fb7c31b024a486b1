# The coordinator at 1,200 nodes

## Problem

With 1,200 busy storage nodes, 600 router event loops and 16,384 shards (`tools/fleet/coordinator_load.sh`), `status` took 3.0 to 3.5 s or failed. The guess was
that the status is too large. But the coordinator's event loop was saturated, at 0.98 to 1.04 cores, by 12,000 heartbeats and 12,000 timing reports a second. A status
request crosses that loop several times: for the handshake, the request, the write that proves the election, and each part of the reply.

All figures are from four cores, shared with the synthetic nodes, of a VM at a load average of 30 to 65.

## Attempts

| Change | Coordinator, cores | `status` command |
|---|---|---|
| None | 0.98 to 1.04 | 3.0 to 3.5 s |
| The optimizing compiler alone | 0.96 to 1.10 | 1.7 to 3.7 s, and one failure |
| Fewer heartbeats; the command builds only the form that it prints, and compiles no pattern for each cell | 0.71 to 0.75 | 1.1 to 1.6 s, of which 0.7 s are the JVM's start |

The compiler did not help because the loop waits for memory: a lookup among the 16,384 shards of a `TreeMap` took 1.5 µs.

## Fewer heartbeats

The coordinator asks for an interval that keeps the fleet at 4,000 heartbeats a second. That changes nothing up to 400 nodes, and reaches the 300 ms of an idle node
at 1,200. A node never exceeds that, so every timeout of the coordinator stays valid. A node with evidence of a failure (`HeartbeatSchedule`) reports at every tick, so
a failover takes no longer (`HeartbeatIntervalTest`).

The price in such a fleet: the verdict on a slow primary can take twice as long, the commit floor is up to 300 ms old, and a node that stalls for 500 ms
instead of 700 ms counts as down until its next heartbeat.

600 random seeds ran with the longest interval forced. One failed, because the simulated operator did not resume a group that had lost a member and then restarted.

# Injected link faults

## Problem

Partitions and distant regions could be tested on real processes only with separate machines. On one machine all processes share an address,
and packet filters need privileges.

## Options

| Option | Verdict |
|---|---|
| A proxy for each pair of processes | Processes learn addresses from each other, so each would need its own address map. The proxies also cost CPU time without any fault. |
| Filter messages in `Connection` | It adds a branch to the request path in production. After a drop, the stream would continue with a gap, which TCP never does. |
| **A channel handler, added after the handshake** | Chosen. It exists only if both greetings name a process with fault injection. A connection that has dropped bytes closes when the fault ends. |

The faults must reach a process that they have cut off. Each such process therefore runs an agent whose greeting has no node ID, so no fault
applies to its connections. All processes hold the whole versioned table and report it, so it needs no stored record and outlasts an election.

ZooKeeper's sockets are outside the filter. In the partition of a zone, its elected coordinator would therefore stay elected and block every
failover. It resigns instead, when the faults separate it from a quorum that is still connected.

`--sync-delay` postpones the completion of a sync on the event loop, instead of blocking the disk's thread. The simulator then runs the same
code, and clearing a long delay takes effect at once.

## What went wrong

In the simulator, a follower with injected lag sent no heartbeats for a second: it took the sender of `InjectLag`, a stub, for the elected
coordinator.

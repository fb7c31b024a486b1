# Tuning the peers

The performance targets are ratios to Valkey and MongoDB, so a badly tuned peer would be a false gain. A first estimate
put the Valkey cluster at 17,000 operations per core-second with a write p99 of 33 ms, far from a single Valkey process.
This entry records what was tried, and why `peers/peer_settings.py` has its defaults.

All figures are from `peers/compare` on an otherwise idle 32-core AMD EPYC VM, with servers on 20 CPUs and clients on 12.
The tuning runs (commit 5ef86ae) used 20,000 players, 3 or 4 s of warm-up and 3 s of measurement. Each ran once, so
differences of about 10% may be noise.

## Valkey cluster

| Connections | `WAITAOF` timeout, `hz` | Other | Operations per core-second | Operations/s | Read / write p99 at 4,000/s |
|---|---|---|---|---|---|
| 256 | 1 ms, 500 | | 15,160 | 48,912 | 1.8 / 4.7 ms |
| 1,024 | 1 ms, 500 | | 19,282 | 64,720 | |
| 3,072 | 1 ms, 500 | | 21,105 | 69,712 | |
| 1,024 | 1 ms, 500 | default `hash-max-listpack-value` | 16,327 | 51,535 | |
| 1,024 | 1 ms, 500 | `io-threads 3` | 597 | 7,387, with errors | |
| 1,024 | none, 10 | | 23,883 | 80,000 | 1.6 / 12.7 ms |

- The other rows have `hash-max-listpack-value 128`, which keeps a profile's 68-byte values in the compact encoding.
- Repeating `WAITAOF` with a 1 ms timeout cuts the write p99 by almost two thirds, presumably because each call asks the
  replicas for their synced offset again. The guess that this would be free under load was wrong: together with the
  timer rate that it needs, it costs a fifth of the throughput. Only the latency test uses it.
- With `io-threads 3`, nine processes have 27 threads on 20 CPUs, and throughput collapsed. Threads on primaries only
  were not tried, since they halve the single process's efficiency (below).
- Replica reads were not tried. `WAITAOF 1 1` covers one of two replicas, so they could miss a session's own write.
- With the 1 ms timeout and 1,024 connections, two moves of 50 MB at 8,000 writes/s took 19 s each, with write gaps of
  up to 968 ms and a slowest write of 2.2 s.

## One Valkey process under `valkey-benchmark`

| Connections | Options | Operations per core-second | Operations/s |
|---|---|---|---|
| 256 | `hash-max-listpack-value 128` | 54,707 | 49,845 |
| 1,024 | `hash-max-listpack-value 128` | 47,231 | 44,826 |
| 1,024 | none | 52,026 | 49,072 |
| 1,024 | `hash-max-listpack-value 128`, `io-threads 4` | 23,646 | 92,437 |

`valkey-benchmark` pipelines a command sequence, so the mix comes from separate read and write processes. The first
version used one process of each kind and measured only 23,537 at 1,024 connections. Its start-up delay, which grows
with the connection count, distorted the calibration of the two processes. Each process now has at most 64 connections.

## MongoDB

| Reads | Routers | Connections | Operations per core-second | Operations/s | Read / write p99 at 4,000/s |
|---|---|---|---|---|---|
| secondaries | 2 | 128 | 716 | 13,556 | 4.4 / 8.0 ms |
| primaries | 2 | 128 | 786 | 14,447 | 2.6 / 6.8 ms |
| primaries | 1 | 384 | 741 | 13,973 | |
| primaries | 1 | 64 | 687 | 12,416 | |

- Every row used 18 to 19 of the 20 server CPUs. Primary reads are the default.
- The saturated run with secondary reads had 7 `STALE_TOKEN_READ` violations. Their cause was not found. The verifier
  asks for more than causal consistency (a purchase must raise the session past every earlier write to its range), so
  they are not evidence of a MongoDB bug.
- Each `mongod` has a 2 GB cache, many times its data; other sizes were not tried.
- The purchase is `findAndModify`, because the check needs the resulting state. A retryable `findAndModify` also stores
  the document's image, so a plain `update` would probably be cheaper.
- With one router and 64 connections, two moves at 2,000 writes/s took 3.2 s each, with gaps of up to 1,099 ms.

## Failure detection

With default timeouts, an earlier measurement had outages of 21 to 24 s for Valkey and 10 to 11 s for MongoDB. That
compares defaults and not designs, so both peers run with a 1 s timeout.

## Shardgate in the same tuning runs

These runs had only 4 s of warm-up, so they probably include JIT compilation. The first test now warms up 12 s longer.

| Router event loops | Client | Operations per core-second | Operations/s |
|---|---|---|---|
| 8 (commit 5fc865c, 50,000 players) | 1,024 unpipelined connections | 5,457 | 62,358 |
| 4 | 512 unpipelined connections | 8,638 | 107,591 |
| 8 (commit 5fc865c, 50,000 players) | Java client | 44,110 | 591,917 |
| 4 | Java client | 46,825 | 676,254 |
| 4 | `valkey-benchmark`, 512 connections | 14,379 | 130,726 |
| 2 | `valkey-benchmark`, 1,024 connections | 13,746 | 79,896 |

At commit 5fc865c, three moves at 8,000 writes/s had gaps of up to 28 ms and a slowest write of 48 ms, and the outage
after `SIGKILL` was 142 ms.

## Pipelining Valkey

The tuning above gave each request its own connection, while Shardgate's Java client shares a few. `valkey-pipelined` sends all waiting requests of a node
in one pipeline, and a pipeline of writes shares one `WAITAOF`. In one saturated run on three cores of a busy machine, Valkey then did 48,800 operations for each
core-second instead of 21,200, and 111,000 a second instead of 48,000. At 4,000 operations/s, both drivers had a p99 of 4.2 to 4.3 ms for reads and 8.9 ms for writes.
The numbers of connections, 4 for reads and 8 for writes on each node, are not tuned.

## Not measured in the tuning

The combination of 3,072 connections and no `WAITAOF` timeout, and Valkey's moves without that timeout, are defaults
inferred from the rows above. The peers' failover ran only on a busy machine: 1.5 and 1.8 s for Valkey, 1.2 s for
MongoDB. MongoDB's highest sustainable rate during moves was not searched for: at 2,000 writes/s, the median write
already took 112 ms.

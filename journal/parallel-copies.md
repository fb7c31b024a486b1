# Parallel copies

## Problem

A member copied one store at a time, spares rebuilt three members at a time, and the balancer started one move for size each second. A rack of 40 nodes thus
needed 14 rounds of rebuilds.

## Decisions

- A rebuild runs one copy for each 75 MB/s of its rate limit, up to four, and takes every second one from the primary. Slow commits lower the limit, which
  leads back to one copy from the follower. A fixed count of four was rejected, because at the minimum rate it retains four times the log and gains nothing.
- Spares rebuild up to 5% of the members, and a host takes part in at most `--max-copies-per-host` copies. Moves wait for rebuilds, and not the reverse.
- `--host` travels only in heartbeats. In the member list, an earlier release would drop it, and its list would never equal the coordinator's. After an
  election, a member that is down therefore counts under the host of its address.
- `balancer rebalance` stores nothing. It lasts while its command polls, so an interrupt cancels it, and the command resumes it after an election.

## Measurements

| Run | Result |
|---|---|
| `HostPlacementTest`: 8 of 168 simulated members, on two hosts, are lost | All 8 rebuilds start at once; 2 with a limit of 1 |
| `tools/fleet/growth.py --groups 4 --shards 32 --rate 1000`, with one killed primary | Busiest group at 1.06 times the mean; 180,495 operations verified; no error |
| `tools/fleet/rebuild_rate.py --gigabytes 1` on 4 cores, at a load average above 100 | Both peers sent stores; 22 s including the start of the process |

The last run shows only that the mechanism works. The rates of a rebuild of 20 GB and of a doubling have not been compared with those of 0.2.0.

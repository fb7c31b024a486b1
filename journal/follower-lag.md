# Lag in `check-stop`, `healthy` and `/ready`

## Problem

A verified follower counted as healthy however far behind it was. With one follower 5 s behind, `check-stop` allowed stopping the other, and
every write then timed out. `status` showed lag in entries, which says nothing without the write rate.

## Who measures

| Option | Verdict |
|---|---|
| The follower | It cannot see entries that are still in the network or in the primary's send window. |
| The primary | It sees receipt and sync, but not the apply step. Its verdict would reach the follower over the same slow link. |
| **The coordinator** | Chosen. It notes when the primary's heartbeats reported each commit index, and looks up the follower's received, synced and applied index. That needs one clock and nothing on the request path. Its resolution is the heartbeat interval, 100 ms. |

The verdict returns in `HeartbeatAck` for `/ready`. The node repeats it in its heartbeats, so an election does not clear it. Without a
coordinator it stays as it was.

## Thresholds

Without the other follower, a write waits for the preceding batch and for its own, so 1 s of lag can exceed the request timeout of 1.5 s. A
follower is lagging at 1 s, once it has been above 0.5 s for 1.5 s, and until it has been below that for 3 s. A restarted member skips both
delays, which would otherwise add 3 s to each step of a rolling restart.

An idle group has no lag, whatever its disks. `check-stop` therefore makes the primary log an empty entry, and waits until both remaining
members have synced it. That also closes the gap between the append of a readmission to the commit set, which heartbeats report, and its commit.

Moves, drains, repairs and replacements keep the health without lag: moving a shard is often the cure for it.

## Measured

Real processes, at a load average of about 40 on 32 cores. With 5 s of receive, sync or apply delay, `check-stop` refused with "5 s", "7 s" and
"5 s behind", and `/ready` returned 503. A slow sync also delays the next batch, hence 7 s. During 30 s at saturation, with 30,000 writes/s,
all 1,110 `/ready` probes and all 10 calls each of `status` and `check-stop` were positive.

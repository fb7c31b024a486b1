# Self-healing on separate machines

## Problem

The commit set, the routers' reports, the log limits and the spares had each run only in the simulator and on one machine. A tester who
had written none of them deployed bb83fa52 from the manual, with secrets and default settings, but without systemd or the balancer.

## Method

Three clusters ran concurrently, each on 13 cloud virtual machines with 2 cores and 8 GiB: six storage nodes, three routers, three
coordinators that each shared a host with a spare, and `bench --rate 3000 --players 100000`. No shard moved.

A *dead* host was partitioned from all others and lost its power. A primary got SIGKILL 17 to 25 s later, and was started after another
second. Its *recovery* is its `listens on` log line. A separate client wrote to each group through each router, with 10 ms between
writes, and recorded gaps above 250 ms. Each figure is that of the slowest router that was running.

## Results

| Event | Figure, s | Cluster 1 | Cluster 2 | Cluster 3 |
|---|---|---|---|---|
| Routers partitioned from a primary | Gap | 0.87 | 0.92 | 0.84 |
| Dead follower, restarted primary | From recovery to writes (whole gap) | 0.82 (6.9) | 0.72 (5.9) | See below |
| The same, at the end of the run | | 0.36 (5.7) | 0.96 (9.8) | 0.55 (5.4) |
| Dead zone | Gap | 2.12 | 1.93 | 1.29 |
| Then a restart of group 0's primary | From recovery to writes (whole gap) | 0.52 (7.8) | 0.51 (6.8) | 0.64 (9.3) |
| And of group 1's | | 0.40 (6.7), and a second gap until 0.99 | 0.37 (8.8) | 0.59 (6.6) |
| Dead member | Until the replacement; from then until verified | 304; 6.4 | 304; 6.1 | 304; 7.9 |
| Whole run | Checked operations; violations | 2,152,887; 0 | 2,153,618; 0 | 2,147,326; 0 |

- The zone had the elected coordinator in clusters 1 and 2.
- No write failed. Five reads of cluster 2 did, at the client's timeout of 10 s, which its longest gap almost reached.
- A storage process needed 3.9 to 7.8 s from its start to its recovery. That dominates the outage, and was not profiled.
- In cluster 3 the intended follower had become the primary, because the first event had left both primaries in one zone. That trial
  was therefore an ordinary failover, with a gap of 1.28 s, and the event was added once more to all three clusters.

A fourth cluster had one group on ext4 volumes of 1,200 MiB, with 600 players and 750 writes/s of 16 KB. One follower was dead for 340 s.
After 40 s the primary freed 482 MB of log; no volume ever had less than 543 MiB free. The primary was killed and restarted after 300 s,
with a gap of 5.0 s. The follower had all its stores 5.8 s after its own recovery. The 990,359 operations had no error or violation.

## Not covered

The data was small, so the times of the rebuilds say nothing about 188 GB. The zone was down for 46 s, which is too short to show that a
mass outage suspends replacements.

# Journal

Each entry records one decision: the problem, every attempt with its numbers, and the choice. An entry describes the code of its time; the
[manual](../docs/README.md) describes today's. The entries about single bugs have [their own index](bugs/README.md).

## Sessions and request IDs

- [Session tokens that stay comparable when a shard changes owner](session-tokens.md)
- [Fencing tokens](fencing-tokens.md)
- [Clocks and request IDs](clocks.md)
- [The watermark alone expires a request ID](watermark-expires-ids.md)
- [Cancelling a request ID](cancel-request.md)
- [A session read after an error](session-read-after-error.md)
- [An expired request ID that executes](expired-request-id-executes.md)

## Pipelines and the router

- [Ordered commands wait for their results](ordered-commands-wait.md)
- [Three limits of the Redis protocol](limits-of-the-redis-protocol.md)
- [One rule for a router's memory: reserve first, then wait](router-credit.md)
- [Stale routers](stale-routers.md)
- [Read placement under lag and overload](read-placement.md)
- [A stall covers its whole connection](stall-covers-connection.md)
- [A close behind unread input](close-behind-unread-input.md)
- [Stock clients](stock-clients.md)

## Commands and trades

- [Transactions on several slots](transactions.md)
- [Key expiry](key-expiry.md)
- [Erasure of a hash tag](tag-erasure.md)
- [The time of a command](command-time-and-memory.md)

## Client libraries

- [Request digests and blocking callbacks](client-safety.md)
- [Node and Python clients](node-and-python-clients.md)

## Replication and failover

- [First-follower commits and the commit set](commit-set.md)
- [Failure detection](failure-detection.md)
- [Other groups' latency during a failover](failover-backlog.md)
- [Slow members](slow-members.md)
- [A primary that only the routers cannot reach](unreachable-primary.md)
- [Lag in `check-stop`, `healthy` and `/ready`](follower-lag.md)
- [Replies that wait for a commit](pending-replies.md)
- [Watchdog of a storage node](watchdog.md)
- [Planned maintenance and the status page](planned-maintenance.md)

## Old disks and coordinators

- [A restart proves that its disk is current](continuity-record.md)
- [An election proves that its metadata is current](metadata-epoch.md)
- [No process joins a group before its members have confirmed the metadata](group-confirmation.md)
- [Identities of processes, disks and groups](member-identity.md)
- [Two old disks lost the last writes, although other processes knew of them](witnesses-of-the-last-commits.md)
- [Damaged and foreign coordinator metadata](coordinator-damage.md)
- [Replacing a coordinator, and surviving its disk](coordinator-replacement.md)
- [Concurrent administrative commands](concurrent-commands.md)
- [Addresses, restored copies and restores in place](restored-copies.md)

## Moves

- [The freeze, and the slowest write of a move](freeze.md)
- [A move's copy](move-copy.md)
- [Change-log catch-up](change-log-catch-up.md)
- [Moves of shards whose writes carry kilobytes](catch-up-by-bytes.md)
- [The pace of the catch-up, and distant moves](paced-import.md)
- [One budget for background work: built, and not kept](background-budget.md)
- [The slowest write of a small move, and of a cluster's first moves](first-move.md)
- [The move of a large shard](large-move.md)
- [Moves of real players with the record cache](real-player-moves.md)
- [Moves against control windows](control-windows.md)
- [When a member may delete a store that it no longer uses](unused-stores.md)
- [A move on a busy host: an eighth of the cores](background-affinity.md)
- [Where the time goes after page directories and pipelined commits](time-after-directories.md)
- [A faster copy, further rounds, and a deadline](copy-rounds.md)
- [Warming a move's target up](target-warm-up.md)

## Growth and placement

- [Online splits: implementation decisions](split-implementation.md)
- [Balancer](balancer.md)
- [Scaling to the fleet](fleet.md)
- [Where the time goes at full size](time-at-full-size.md)
- [Fleet simulation](fleet-simulation.md)
- [The cost of a group's history](cost-of-history.md)
- [Parallel copies](parallel-copies.md)
- [Adding a pool without hiding a key](pool-catalog.md)
- [Shards that follow a region](regions.md)
- [Zones and spares](zones-and-spares.md)
- [Several members in a storage process](shared-processes.md)
- [Growth by load](growth-by-load.md)
- [The coordinator at 1,200 nodes](coordinator-load.md)

## Repair and forced recovery

- [Rebuilds that resume and end](rebuilds.md)
- [Repair per shard](shard-repair.md)
- [One bad block on each member lost a whole shard](shard-salvage.md)
- [Scrub](scrub.md)
- [A dispute ends by a logged decision](explicit-dispute-decisions.md)
- [Verifying files, and telling damage from errors](file-verification.md)
- [A forced recovery that keeps everything that still exists](forced-recovery.md)
- [One surviving log cannot show that its tail committed](unproven-log-tail.md)
- [Self-healing on separate machines](self-healing-runs.md)

## Backup and restore

- [Continuous backup](continuous-backup.md)
- [A restore is complete or refused, and is a new cluster](restore-as-a-new-cluster.md)
- [Restore from an archive](restore-from-an-archive.md)
- [Import and export](import-and-export.md)

## Storage, disk space and memory

- [Log format](log-format.md)
- [Pipelined commits, and a lazy third copy by default](commit-pipeline.md)
- [Rare code on the event loop](tick-slices.md)
- [Log retention and restart time](log-retention.md)
- [Memory of a restart](log-recovery-memory.md)
- [Shard stores and checkpoint transfer](shard-stores.md)
- [Record layout](record-layout.md)
- [The row layer for players of 300 KB](row-layer.md)
- [Compression and compaction of pages](store-compression.md)
- [Freeing deleted rows under writes](store-garbage.md)
- [Disk space and descriptors](disk-space.md)
- [Native memory of a storage node](native-memory.md)
- [Formats that can change](formats.md)
- [Running only at format level 5 and above](lowest-running-level.md)

## Speed and overload

- [The baseline](baseline.md)
- [Operations per core](throughput.md)
- [Wake-ups below saturation](request-batching.md)
- [Batching the third copy, and reads on the primary](third-copy-batching.md)
- [The event loop and the connections between processes](transport.md)
- [The CPU cost of safety and self-healing](cost-of-safety.md)
- [Cold code, and waiting for a core](cold-code.md)
- [The first seconds of a local cluster](cold-start.md)
- [Data larger than memory](cold-data.md)
- [The CPU time of real players](cold-player-cpu.md)
- [What a cache miss costs](cache-misses.md)
- [A write to a large hash that reads no page](page-directory.md)
- [What a write costs the event loop](request-path.md)
- [Active players that do not fit in the record cache](cache-thrashing.md)
- [Admission control](overload.md)
- [Lag spike and overload](lag-spike.md)
- [Resends must not multiply work](duplicate-requests.md)
- [Large writes beside small requests](large-writes.md)
- [Large requests](wide-workloads.md)
- [A workload of real players](real-player-workload.md)
- [Why 0.4.0 was slower than 0.1.0, and why `bench` hid it](regression-since-0.1.0.md)
- [Tuning the peers](peers.md)
- [Performance goals, and earlier runs](performance-runs.md)
- [Scenario and fleet runs of release 0.1.0](runs-of-0.1.0.md)
- [Tuning constants](tuning-constants.md)
- [Runs of release 0.2.0](runs-of-0.2.0.md)
- [Admission by queue delay](queue-delay.md)
- [Reads of `MULTIPLEX` without options](plain-call-reads.md)

## Deployment and security

- [Deployment faults from assumptions about dependencies](deployment-faults.md)
- [Process startup and sizing](process-startup.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Finding hot keys, large keys and slow requests](diagnosis.md)

## Tests and manual

- [Simulator](simulator.md)
- [Seeds that combine the features](seeds-that-combine-features.md)
- [Fault tests on real processes](fault-tests.md)
- [Checking the promises from a client's history](history-verifier.md)
- [Crash tests of the real disk code](disk-crash-tests.md)
- [Independent check of the promises](independent-check.md)
- [The real-process checks and the features of 0.3.0](checks-of-the-newer-features.md)
- [Injected link faults](link-faults.md)
- [The layers of bench, and the content of the archive](bench-layers-and-archive.md)
- [The simulator seeds that failed at release 0.2.0](failed-seeds-of-0.2.0.md)
- [The arrangement of the manual](manual.md)
- [Suspected bugs that nobody has tried](untried-leads.md)

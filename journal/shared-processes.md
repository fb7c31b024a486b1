# Several members in a storage process

A member orders its group's requests on one event loop. On separate machines, the primary's loop was at 99% while its machine was two thirds idle.

## Options

| Option | Decision |
|---|---|
| Several ordinary members in one process | Built. No invariant changes, because a member keeps its own loop, log, sockets and continuity record. |
| Slots on several loops in front of one log | Not built. The check of the epoch and the append would no longer be one event. |
| A log for each shard | Not built. Terms, member lists and recovery would all become per shard. |
| Several processes on one machine | Works since the first release. Each has its own JVM and cache, counts the same free space, and cannot link another's files. |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does a coordinator know a member's process? | From its heartbeat, or from the form `ID/i` if it has heard none since its election | A field in the member list, which every release must decode equally. `ID.i` would take nodes that are named after their IP addresses for one process. |
| What does damage to one log restart? | All components, with only that member quarantined | Restarting one member. The shared lanes would have to tell whose tasks still run. |
| The record cache | One pool of segments, and a limit for each member that follows its load | Equal parts, which leave a hot shard a tenth of the memory. One cache for all, which needs locks on every lookup. |
| Tail, log cache and request memory | Those of a process with an equal part of the memory | Lending them. They bound queues, and a larger queue does not help a busy member. |
| The heap | As for one member, as a soft limit. The hard limit is 288 MiB higher for each further member. | Committing that, which makes an empty member expensive. |
| Primaries | Balanced over machines first. A switchover between zones must not unbalance those. | Zones first: with balanced zones, no single switchover could then relieve a machine. |

## The cache's limits

Each member reports what its cache holds, and its lookups with a half-life of 10 s. Its weight is 1 from a sixteenth of the busiest member's lookups, and falls to 1/16 below that.
Its limit is the largest at which every other member still gets its weighted part, or 4/3 of what it holds if that is less. A member takes memory only after its holder has
released it, and a holder evicts by its ordinary policy, 512 KiB of the ring each millisecond.

## What sharing a process broke

- POSIX releases a process's lock when any descriptor of the file closes. A starting member reads the other continuity records, which would have unlocked those of its siblings.
- The advice to empty a removed member's directory would have deleted the other members too, on all three machines. It now names the subdirectory.
- Release 0.4.0 runs only the first member of a directory, so the others join no group below format level 6.
- Each member learns of a restore by itself. One that did so while the process restarted for another failed that start, and the process exited.
- With one process down, ten of its members counted as a mass outage, and no spare replaced them.

## Local moves

The three source stores are at different sequences, and the protocol already allowed that of the three target stores: the replay starts at the lowest, and each
member skips what it has. So the source primary asks every member that has a target member beside it for a checkpoint, which is at or after the move's pin, and lists these in its offer.

| Question | Choice | Rejected |
|---|---|---|
| Who asks for the checkpoint? | The source primary, with the existing messages | The target member, through shared memory. The simulator could not reorder or lose that call. |
| A source member lags | Its neighbor waits 0.8 s, then copies, and links once the checkpoint exists | Waiting, which lets a lagging follower hold up a small move. Copying to the end, which takes minutes for a large shard. |
| Are linked files verified? | No. Each machine keeps the files that it had, so its undetected damage stays on one member. The scrub that follows each move reads them. | Reading them, which takes as long as a copy |
| How do linked stores vote in that scrub? | As copies of different checkpoints, so a difference becomes a dispute | As independent stores. Their sources may be unconfirmed copies of one wrong store. |
| Can a copy resume a link? | No, and no restart adopts its directory. A copy writes to its files, which would be those of another store. | |
| A checkpoint is deleted while it is linked | The link fails unless the checkpoint is still served after the last file, because the deletion truncates a file that has one link | |

## Measurements

One idle 32-core machine with one disk ran all three storage processes, two routers and the generator:
`cluster up --groups 1 --members M --routers 2 --shards 8`, then `bench --write-share 1 --players 20000 --zipf 0.2 --warm-up 12s --duration 5s --no-verify`
with `--concurrency` 1,024 for each member. The runs alternated.

| | 1 member | 4 members |
|---|---|---|
| Writes/s | 47,200; 51,300; 51,800 | 125,700; 125,100; 134,500 |
| Cores of the three storage processes; routers; generator | 3.7; 0.9; 0.7 | 11.1; 2.9; 2.5 |
| Writes per server core-second | 9,500 to 10,900 | 8,700 to 9,400 |
| Slowest write of the closed loop, ms | 72 to 109 | 1,168 to 1,563 |

That is 2.45 times, and the aim was 3. The storage processes took 3.0 times the CPU time, so their loops were not all busy, and each write cost about a fifth more.
The cause was not traced. The candidates are twelve logs and their flushes on one disk, the shared rate limit of flushes and compactions, which starts at that of one member,
and the host, which withheld 12 to 17 CPU seconds from each of those runs. The stalls of over a second point to one of the first two.
The slowest write of a move with several members, and the duration of a large local move, are not measured.

An empty member costs about 5 ms of CPU time a second, 3 MB, 6 threads and 21 descriptors: one idle process had 8 members and another 1, on a busy machine, 15 s after the start.

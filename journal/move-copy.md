# A move's copy

## Problem

One follower sent the checkpoint three times, at a fixed 60 MB/s, through the heap and the page cache, with a sync after each 256 KiB. A slow
sender was kept, any failure repeated everything, and a follower that applied 5 s late delayed the move by 5 s.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Topology | A chain that ends at the target's primary, so no node sends more than one copy and neither primary sends any | A tree doubles one follower's traffic |
| What a relay serves | Each chunk once it is written | Only verified files: a small shard is one or two files, so its three hops would be serial |
| A relay's files after its own copy | It delays the installation until nobody needs it, for one round trip in the group | Hard links in a second directory need a release protocol, and fail where `link` is refused |
| A failed relay | A fixed order, in which a receiver skips senders for a growing time | Moving a failed member to the end restores the same order after a cascade of failures, and can repeat forever |
| Data path | Pooled aligned buffers, direct I/O, the ordinary authenticated connections | `sendfile` needs a second protocol beside TLS, and reads through the page cache |
| Identity of a kept file | Name, size and CRC32C, and a new verification from the disk after a restart | A durable list of verified files, which could itself be stale |
| Rate signal | Commit latency of both primaries, weighted by duration, against its 90th percentile without a copy | The log sync time of all six members: a commit already includes the syncs that a write waits for, and false alarms would add up |

The former controller of rebuilds compared a smoothed latency with its minimum, which ignores the stalls that make the tail.

## Measurements

Six 4-core VMs, whose traffic goes through tunnels. Their disks write 1.0 GB/s. Their links differ: with eight TCP streams, 111 to 115 MB/s
on the last hop of each chain, and 265 MB/s between the groups. One stream gets a third to two thirds of that. All figures are single runs.

| Real players; 6 GB, which are 1.5 GB of tables | Result |
|---|---|
| Two moves at 8,000 purchases/s: write p99 in the copy; in the control windows | 33 ms; 55 ms |
| Their slowest write; that of the control windows | 71 ms; 107 ms |
| Their copies; the whole moves | About 79 MB/s; 44 MB/s, because the catch-up took 45% of the time |
| The first member of the first of those chains | 143 MB/s |
| Two idle moves, on JVMs that had just started | 74 and 87 MB/s, or 64% and 78% of the slowest link |
| Two idle moves over a round trip of 150 ms, where 16 streams get 156 MB/s | 32 and 56 MB/s |
| A relay that was killed and restarted in the second of those | It kept 749 MB, and its receiver continued from another member within 0.3 s |

The control windows were the noisier ones, so this shows only that the copy is below these machines' noise. The slowest commit of each second
was 7 to 20 ms before the first move, 24 ms in the second of the checkpoint, 13 to 14 ms at the installation and 6 to 14 ms during the deletion.

The transfer threads of all six nodes used 5.2 core-seconds for each delivered GB in the idle moves. In a profile, `send`, `recv`, `pread`
and `pwrite` are the largest parts, followed by the wake-ups of three threads for each chunk.

On one 8-core VM that also runs the generator, a small shard's move still shows. It has 10 to 50 MB, and takes 8,000 writes/s.

| 12 moves on a new cluster | Median slowest write; control | Write p99 in the copy; control | Mean move |
|---|---|---|---|
| Adaptive | 25 ms; 10 ms | 29 ms; 6.0 ms | 1.2 s |
| `--copy-rate 50MB` | 22 ms; 13 ms | 31 ms; 7.5 ms | 1.9 s |

A third of the rate thus changes little, so the copied bytes are not the main cause there. In a third run, the machine used 5.7 cores
during copies and 4.3 otherwise. Of the difference, the JIT compilers took 0.6 cores, the transfer threads about as much, and reads of the stores and
compactions most of the rest.

With followers that apply 5 s late, the longest of five such moves took 1.6, 0.98 and 3.5 s on three builds. In the last, the copy phase took
0.7 to 1.4 s: about 0.2 s until the primary was asked, 0.13 to 0.46 s for its checkpoint, 0.3 s for the bytes, and 0.05 to 0.2 s to verify and
open the copy. The wait for a small shard's followers was shortened afterwards, and not measured again.

## What went wrong

- The first tolerance was 1.1 times the baseline plus 0.25 ms, and the baseline took minutes to follow a change. One copy then ran at 36 MB/s,
  which is about the minimum rate. The tolerance is now wider, and latency that persists at the minimum becomes the baseline. The two changes
  were measured only together.
- The shortest round trip predicted one connection, but the tunnels limit each flow. A copy now adds connections while it waits for its sender.
- The slowest member's progress then paused twice for 0.8 s. A connection now gets chunks only after it has answered. That this was the cause is a guess.
- The wide test of free space, which assumed a volume full of stores, deleted an interrupted copy with 19 GiB free.
- A file of an interrupted copy that failed its verification failed the new copy too. It is now received again.
- Faster copies exposed a race in the space check: the next copy started on a measurement from before the last one, and filled the volume.
- Lagging followers that had been replaced still created their checkpoints 5 s later.
- Chunks of 1 MiB did not change the slowest writes (24 against 27 ms), and made Netty's pool allocate and zero its arenas repeatedly.

## Left open

A distant link is not filled. The first 5 s include TCP's slow start, so the first distant move replaced two healthy senders and ended on the
primary. It also advanced in bursts afterwards. A likely cause, not confirmed, is that chunks are spread evenly over the connections and written in
order, so the slowest connection sets the rate. The next steps are to ignore the first sample, and to give each chunk to the least loaded connection.

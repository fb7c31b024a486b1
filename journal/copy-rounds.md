# A faster copy, further rounds, and a deadline

## Problem

| Symptom in 0.4.0 | Cause |
|---|---|
| Copies ran at 33 to 120 MB/s, and a move read each table six times | Two relays read what they had just written, and all three members read each file back. On a busy host, the transfer threads of all processes shared an eighth of the cores |
| A move with 2 KB writes ran for 285 s, and left 30 GB of files for a shard of 600 MB | From reading: any shrinking of the backlog, and any running preload, restarted the only timeout. A catch-up that pauses and resumes does the first forever |
| A move with 4 KB writes aborted, which 0.1.0 completes | `MoveLoadLimit` held the copy at its minimum rate whenever writes took 10 ms, which enlarged the backlog. It aborted after two intervals of 200 ms with writes of 20 ms, even during a copy at that minimum |

## The copy

A relay keeps the chunks that its receiver has yet to request, which saves up to two of the six reads.

Verifying each table's CRC32C as it was written, instead of reading it back, saved three more (commit 15d63207). **It was reverted**: a copy onto a device that cannot return the bytes then completes,
which `PersistentErrorTest` forbids, and the source deletes its stores soon afterwards.

A chain of four nodes in one process copied 480 MB without a limit, on 4 cores of a machine with a load average of 56:

| | Bytes read for each copied byte | MB/s of the last two runs | Core-seconds for each GB |
|---|---|---|---|
| Before | 6.0 | 187, 168 | 9.2, 10.4 |
| Both changes, with a profiler | 1.5 to 1.9 | 216, 215 | 10.6, 11.0 |

The CPU time did not fall. Direct reads cost little of it; the profile of the transfer loops has 32% in socket calls, 34% in three copies of each chunk between
Netty's buffers and ours, and 9% in Netty's pool, which frees and zeroes its arenas. Passing the aligned buffers to the channel would save up to a third, and was not built.

## Rounds

The target's members write a replayed byte 4.6 times: zeros, log, flush and compactions. They also decode and apply it on their event loops. A file is written once, by no event loop.

| Option | Verdict |
|---|---|
| Ingest the source's flushed files into the target's open store | Not built. The files must be pinned against compaction, their sequence numbers differ, and the caches and filters of an open replica would be stale |
| **Copy a later checkpoint into the same directory** | Chosen. A resumed copy already keeps the tables that two checkpoints share, and members may already hold different checkpoints. So no stored state and no safety rule changes |

A round runs only if the backlog is at most half of the checkpoint, and only while each round halves the backlog. The change stream now starts at a sampled log index. Before, it read the
pinned log from its beginning.

## Large writes on one disk

Six members shared one virtual disk of a 32-core machine, at 8,000 writes/s. That disk took about 1,100 MB/s for four seconds. Then its mean request went from 1 to 3 ms, and it sustained
430 to 730 MB/s of reads and writes. With 4 KB, the source alone needs 500 to 600: 113 for its log, and the rest for flushes and compactions. Each row is one run for each load, on cumulative changes.

| Change | `4kb-move` | `large-write-moves` | `2kb-move` |
|---|---|---|---|
| Rounds, the deadline, and no `MoveLoadLimit` | The copy yielded to 50 MB/s, and took 14 s. The replay overloaded the disk: 1,230 errors | The same: 15 s, and 793 errors | |
| The copy runs at five times the write rate while writes take under 20 ms; an abort if they stay slower (`SourceLoad`) | Aborted after 8 s without an error; slowest write 1.6 s | The same; 195 ms | A round of 3.9 s after a copy of 4.2 s; aborted in the catch-up |

The guess that the load limit alone caused the aborts was thus wrong. In the last case the source's stores wrote 230 to 260 MB/s throughout, and the target's another 240 in the catch-up.

Compactions of the source's store are wasted if the move completes, and their output enlarges each round. `CompactionDeferral` therefore stops them on both groups, until level 0 has 12 files. The target then
compacts those files once, when the source's three members have stopped writing. The backlog and the write delay start 8 files later until it has.

**Its gain is unmeasured.** The only run with it had 500 writes/s on four shared cores: two moves completed with one further round each, and the history was correct. The table above also preceded the restored read-back.

## Every move ends

| Option | Verdict |
|---|---|
| A fixed limit on the duration | Wrong for either a small or a large shard |
| A deadline from the measured rates | They are noisy, and a new primary has none |
| **30 s, and a pinned log of four times its size at the end of the copy** | Chosen. It bounds the disk space directly, and the time under any steady load. Without writes, the backlog can only shrink |

The wait for the target's preload ends after 5 s.

## Left open

- A rebuild of 1 GB beside 12,800 operations/s copied 146, 209 and 310 MB in its three full seconds, without the read-back. It ended while its rate was still rising from 150 MB/s, so 400 MB/s is not shown.
- The other shards' write p99 was 2.1 to 3.2 times its value before a move, with small and with active real players. The baseline window lasted only 1 s.
- A move of 23 GB in 30 s needs over 700 MB/s of writes on one disk, or 180 MB/s in the copy alone on each of three. It was not run.

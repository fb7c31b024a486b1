# Log format

## Problem

Every write waits for a log sync on two nodes, so an append must cost one device write and no file system journal
commit. That requires overwriting allocated blocks, and then the file size no longer says where the log ends. Recovery
must still tell apart a torn last batch, damage in the middle, and old records in reused space.

## System calls

A C loop of 1,000 writes over a preallocated file; ext4 on a virtio disk, idle 32-core VM; three alternating runs.

| Write size | Mode | p50, µs | p99, µs | Thread CPU, µs |
|---|---|---|---|---|
| 4 KiB | buffered + `fdatasync` | 123–150 | 307–340 | 51–67 |
| 4 KiB | `O_DIRECT` + `fdatasync` | 129–138 | 344–441 | 44–52 |
| 4 KiB | `O_DIRECT` + `O_DSYNC` | 119–165 | 247–468 | 43–64 |
| 32 KiB | buffered + `fdatasync` | 176–186 | 449–635 | 85–87 |
| 32 KiB | `O_DIRECT` + `fdatasync` | 147–150 | 435–504 | 56–65 |
| 32 KiB | `O_DIRECT` + `O_DSYNC` | 152–156 | 342–394 | 58–62 |

Chosen: `O_DIRECT` + `fdatasync`. It saves 15–30% of the CPU, and the log takes no page cache from the stores. The guess
that `O_DSYNC` would win by saving a system call was wrong here: this device has no FUA, so the kernel flushes anyway.
It may win on a device that has it. A sync costs at least 45 µs of CPU, so the batch size decides the cost of a write.

## Format options

These were rejected by reasoning, not built.

| Option | Why not |
|---|---|
| Stop at the first invalid record | Silently drops everything after damage in the middle. |
| Any later valid record means corruption | The blocks of one batch reach the disk in any order, so a torn tail would look corrupt. |
| One checksum for each batch | Reading 1 MiB of a 100 MiB batch would read all of it. |
| Start each batch on a new block | A batch of one 400-byte entry would take ten times its size. |
| Truncate by erasing | Several writes in several files, with a crash possible between them. |
| Zero a segment before reuse | Doubles the disk traffic. |

Chosen: each record carries the segment's random salt and the offset at which its batch began. A valid record whose
batch began after an invalid one proves that the invalid one had been synced. Truncation and reset are records, so they
are one atomic write. Recovery erases the remains of a torn batch, because a shorter batch at the same offset could
otherwise make them valid again.

A background thread prepares the next segment, with its header and name, while the current one fills. If it is late,
the current file grows, so an append never waits for it. The file name is a counter, because the first index is not
known at that time. Each removal is synced before the next, since fsync(2) promises nothing for a directory entry
without a sync of the directory.

## Results

Short runs of the Java code on the same VM, with about a fifth of its CPU used by other work.

| Operation | Result |
|---|---|
| Append of 20 × 400 bytes, with rollover and recycling; 4 × 10,000 calls | p50 224–271 µs, p99 0.9–1.1 ms, p99.9 2.1–4.5 ms, 86–116 µs of CPU |
| Opening a log of 2.1 GB, with every checksum verified on 4 threads | 1.5–1.9 s |
| Reading it in calls of 1 MiB | 4.1 s |

The append is slower than the C loop. The two did not run under the same load, and the gap has not been profiled.
The fuzz test passed 15,000 damaged images (`-Dshardgate.fuzzSeed=77 -Dshardgate.fuzzIterations=15000`).

## What remains undetectable

Damage that leaves no record of a later batch is indistinguishable from a torn tail. It is an old disk, which the
protocol already tolerates: every restart leaves a member unverified.

## One write for each sync

[The block copies](bugs/log-on-weak-devices.md) made each sync two serial writes and a flush: 434 µs and 155 µs of CPU time in a C loop on a busy machine, against 275
and 96 for one write.

| Option | Verdict |
|---|---|
| Start each batch on a new block | Not built. At the brief's load a batch has about 700 bytes, so the log and its zero-filling would grow six times, and a dead follower's pinned log would last a sixth as long. A truncated copy would go unnoticed. |
| Move the partial block between two positions in the segment | Not built. Records would change their offsets under readers, and each full block wastes up to another. |
| A ring of batches in front of segments that are written lazily | Not built. It is the chosen design with more slots, and damage to a ring could hide more than one batch. |
| Alternate between the copy and the segment | Chosen |

The rule was already that a block is rewritten only while it has a durable copy. A copy that also holds the new batch makes that batch durable by itself, and
protects the next write, which brings both batches to the segment. Segments keep their format and density, and recovery already restored copies. As before, only the last batch
can be mistaken for a torn one.

Every other batch is written twice, so those above 32 KiB keep the second write of one block. A batch above 128 KiB that directly follows a small one needs
a second sync in half of the cases, and so does a change of segment.

| One group on a 32-core machine; two alternating runs | Two writes | One write |
|---|---|---|
| 6,400 operations/s: CPU time of a log thread, µs per operation | 19, 17 | 15, 13 |
| Write p50 through routers, ms | 2.27, 2.10 | 1.98, 1.98 |
| 8,000 writes/s: write p50, ms | 1.84, and 4.55 on a busy host | 1.50, 1.65 |

`TornBlockTest` gives each unsynced block its old, its new or random bytes, in appends and in recoveries. It showed that a start must sync the copies before it restores
one, and one older weakness that remains: without `O_DIRECT`, a start rewrites its whole last segment, so a power loss during that start can damage synced blocks on such a device.

## io_uring and `O_DSYNC`

A C program with an epoll loop made one durable write of 4 KiB every 0.7 ms; three alternating runs of 1,500 on an idle 32-core machine.

| µs | p50 | p99 | The loop's submission | CPU time of the process | Of kernel workers |
|---|---|---|---|---|---|
| Log thread, `fdatasync` | 217, 230, 191 | 373, 412, 360 | 3 | 111, 114, 97 | 23, 24, 21 |
| Log thread, `O_DSYNC` | 230, 225, 213 | 418, 376, 376 | 3 | 109, 108, 97 | 22, 22, 21 |
| io_uring on the loop, `O_DSYNC` | 209, 199, 212 | 358, 317, 367 | 30, 25, 27 | 73, 65, 70 | 68, 72, 69 |

io_uring removes no hand-off: a kernel worker takes the log thread's part, because the flush after a direct write needs a thread. The total CPU time and the latency are equal, and the loop's own
share doubles, so it was not built. It would only move CPU time out of the process's account. Both may win on a device with FUA, which this one lacks.

## Zero-filling

Files are reused only once the log discards, so a young log, and one that a move pins, wrote each byte twice. A Python loop of 300 direct writes with `fdatasync`, twice, on ext4 without a journal:

| Segment of 16 MiB | Preparation | p50 of 4 KiB, µs | Of 36 KiB |
|---|---|---|---|
| Zero-filled | 19 to 26 ms | 187, 174 | 192, 159 |
| `fallocate` | 1 ms | 268, 281 | 306, 269 |
| `FALLOC_FL_WRITE_ZEROES` | The device does not support it | | |

Zeros therefore stay for small writes, where 0.1 ms of each sync matters and the traffic does not. Above 16 MiB/s of appends, a new segment is only allocated, which halves the log's traffic where the disk's
bandwidth is the limit. With a file system journal each such sync costs more than here; that was not measured.

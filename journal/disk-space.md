# Disk space and descriptors

## Problem

The three volumes of a group fill together. Every member then exited at its next write, and after a restart even `DEL` failed, because a
deletion is logged and flushed like any write. A drain could fill its targets or exhaust their descriptors, and nothing named the cause.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to refuse | After the lookup of the request ID and before the log entry. The normal path pays one comparison and two additions. | At admission: the retry of an applied write would be told "not applied". As a stored reply: that uses up the ID, and takes space. |
| What grows | Every command but the three deletions | Comparing sizes: an overwrite takes space until its compaction, and each write stores a request record. |
| When a group is full | The second best of its reachable members, since a commit needs two | The worst: one full member would stop the group. |
| The margin | 512 MiB plus 1/16 of the data, at most a tenth of the volume | A tenth up to 16 GiB: a 500 GB laptop with 12 GB free would refuse every write. |
| Other programs | A preallocated file that shrinks by the deficit of one write | Releasing it at a threshold: a running `dd` would take it. Zero-filling it would delay log syncs, so it uses `posix_fallocate`. |
| Compactions | Postponed while their input exceeds 2/3 of the free space | RocksDB's own space limit, which also fails flushes. Only its compaction buffer varies, below a limit that is never reached. |
| A write that still fails | Close everything and recover, within the process | Continuing: the log's tail is unknown after a failed write, and RocksDB keeps its background error. |
| Huge option values | Reduced to 3,650 days or 1 PiB when they are parsed | Refusing them: `--request-id-retention 36500d` was accepted before. |

## What failed

These runs had volumes of 300 MiB (tmpfs), 4 shards and random values of 4,000 bytes, at a load average of 50 to 75 on 32 cores.

- **Polling alone.** A follower measured its space every 50 ms. Catching up, it went from 23 MB available to none in 0.2 s, and exited.
  It now counts each appended entry twice, for the log and the flush, until a measurement shows it. A release from the reserve also
  starts a measurement; the simulator needed that once its measurements were as stale as the real ones.
- **Switching over at once.** Volumes that fill together cross the margin within milliseconds of each other, which caused four switchovers
  in 20 s, and `TIMEOUT` for the writes in flight. With a delay of 2 s the same run had none.
- **Unbounded manual compactions.** After a tenth of the keys was deleted, writes resumed after 2.6 s in one run, and not within 40 s
  in the next, which had larger table files. One step could take 29 MB of input, with 23 MiB free. Steps are now 1/32 of a small volume.
- **Crediting garbage.** Compactions were first allowed 7/8 of the free space plus the garbage that they would drop. Together with
  flushes they overflowed one volume twice in a run. The credit is gone.
- **A fixed margin.** At 30 MB/s, level 0 grew to 15 files before the writes were refused. Its compaction then never fitted, and deletions
  freed nothing. The margin now grows with the backlog. One follower still filled up behind two members with space, and exited, so a
  follower with a backlog now pauses at its margin.
- RocksDB's Java binding reports a postponed manual compaction as `Undefined`, not by its text. That stopped a node until it was recognized.

## Results

| Case | Result |
|---|---|
| Filling the volumes | `NOSPACE` at about 210 MiB of values; no exit |
| Deleting a tenth of the keys, three times | Writes resume after 0.9 to 2.1 s |
| `dd` fills the primary's volume under load | 18,600 writes without an error; the slowest pipeline took 0.27 s |
| `dd` fills all three, and again during their restart | Reads and deletions work, and the drain of 175 MiB takes 7.7 s |
| A program keeps taking every free byte of one volume | That member exits 0.74 s after its first failed write; 18,700 writes without an error |

A member whose volume is smaller than its group's data stops following, and cannot learn of deletions from the log. It needs a larger
volume or a replacement.

## A level 0 that no longer fits

An independent test wrote random values of 4,000 bytes at up to 30 MB/s to volumes of 300 MiB until `NOSPACE`, deleted a tenth of the keys,
and repeated both once. The load average was 34 to 72. With one shard, the growing margin was not enough. RocksDB compacts all of level 0
with all of the base level, and picks that compaction again after each postponement, so members kept their backlog with up to 61 MiB free.

`LevelZeroCompactor` now compacts one file at a time until the rest fits: first files of an oversized base level, then the oldest of level 0.
That rewrites the base level more often, so it runs only while the whole compaction exceeds the limit. Two options were not built. A larger
margin would have to cover RocksDB's 36 files, and a base level without a bound. Compacting into an empty level above the base level always
fits, but only moves the wide overlap one level down.

| Shards | Before | After |
|---|---|---|
| 1 | All 4 runs failed. In 2, writes were still refused 12 s after the deletions; in 2, a follower had stopped following. | In all 5 runs, writes resumed within 2.9 s, and no follower lagged at the end. In one, a follower that had paused was rebuilt from a snapshot in 4.5 s. |
| 4 | Writes resumed within 1.9 s (1 run) | Within 2.0 s (1 run) |

No process exited, and every sampled read and every deletion succeeded. The unit test first missed its mutant, because its volume was
below the margin, where the compaction of garbage also shrinks level 0.

## A limit of 1,024 descriptors

With 128 shards on two groups, each node had about 420 descriptors open. `group drain` failed after 1.3 s with "storage-1-0 needs 1060 file
descriptors, but its limit is 1024", and both groups stayed healthy. `cluster up` refused 128 shards for each group, which need 1,114.

# Log retention and restart time

## Problem

Every limit on the log derived from `--memory`. With a dead follower, a primary pinned at least 1 GiB and filled a volume of 1,200 MiB
that held 10 MB of data. It then exited at every start. Three things kept it there: RocksDB writes when it opens a store; the log before
the replay index was not counted after a restart, so nothing discarded it; and up to 512 MiB of discarded segments waited for reuse.

The same limit decided when stores were flushed, so a restart replayed up to 2 GiB, also after SIGTERM.

## Space

| Option | Result |
|---|---|
| A share of the volume's size | Wrong once the data or another program fills the volume |
| Discard when the free space falls below a threshold | It runs at the edge, where a compaction's output no longer fits |
| A share of the free space plus the log (chosen) | Discarding does not change that sum, so the limit does not oscillate. Files in the trash lower it briefly, by half of their size |

A move's pin has a floor and a follower's has none, because a move is how a full volume gets space. Once a dead follower's position is
discarded, the rest of its pin is useless, and is freed too.

On tmpfs volumes of 1,200 MiB with one follower dead, 2,500 MB of writes had no error, and at least 629 MiB stayed free. A killed primary
with 385 MB of log, whose volume was then filled completely, started and had 301 MiB free. The load average was 13.

## Restart

| Option | Result |
|---|---|
| Replay the shards in parallel | Not built. It does not help one hot shard or a small machine, and 2 GiB would still take too long |
| Turn RocksDB's own log on | Not built. It writes everything twice, and has to be replayed as well |
| Flush a store 96 MiB behind the log's end, and all of them on SIGTERM (chosen) | See below. At 1,000 purchases a second that is one flush in several minutes. At 20 MB/s it makes smaller level-0 files |

Opening the log read every segment, at about 1 GB/s here, which is half a minute for a pin of 32 GiB. An index file for each segment would
add files and syncs. Scanning on demand cannot know the first index, because a later segment may hold a reset. The chosen summary lives in
the unused part of a later segment's header block, and costs no I/O. Each read verifies its records anyway, so no damaged entry is used
or sent; damage in an old segment is only found later. The gain of the summaries alone was not measured.

One group with 8 shards, 620,000 `HSET`s of four fields; from the start of all three processes to the first write, three runs each, at
load averages of 16 to 33 on 32 cores. The two builds ran one after the other.

| | Before | After |
|---|---|---|
| Empty log | 3.9, 4.0, 4.5 s | 4.1, 4.1, 4.2 s |
| 559 to 609 MB, SIGKILL | 11.0, 11.3, 12.2 s | 5.3, 5.4, 6.7 s |
| 603 to 693 MB, SIGTERM | 11.3, 11.5, 12.0 s | 4.4, 4.5, 4.7 s |
| Writing the data, one run | 31.7 s | 28.6 s |

## What went wrong

The mutant that frees no log at start-up survived at first, because the simulated disk opened stores without needing space.

# Scrub

## Problem

A node has about eight times more data than memory, and most players are inactive. Damage in their rows stays unseen until a rebuild or a
move needs it. Wrong content with valid checksums, from bad memory or a defect, was never seen at all.

## The digest

| Option | Why not, or why |
|---|---|
| A running hash, updated by each write | It needs each row's old value, which followers never read, and it says nothing about the files |
| A scan at a pinned sequence | The store cannot apply meanwhile, and 24 GB at 8 MiB/s take 48 minutes. The tail index would stop all writes |
| Many short pinned scans of key ranges | It needs a log entry for each range, and rows of discarded ranges stay visible for different times on each member |
| A snapshot of the store (chosen) | The sequence is pinned only until the snapshot is open. RocksDB keeps the overwritten rows until it closes |

The digest is the first 64 bits of SHA-256 over all rows in order. `ShardDigest` alone knows that equal content means equal rows.

## The schedule

The time of a shard's last success is replicated state, so restarts and failovers neither repeat nor postpone finished scrubs. Only three
equal digests count as success; that is also how a repair gets confirmed, and how a member that restarted before its verdict gets another.

By calculation, 188 GB at 8 MiB/s take 6.2 hours for the files. The rows take about 14 hours if they average 50 bytes, because each is
charged 64 further bytes to bound the CPU time. That is an eighth of the weekly interval. The effect on request latency was not measured.

The first version waited a fixed time after each step. A table file without a checksum of its own is verified in one step, whatever its
size, so stores from the first release would have been read at 16 files a second. The wait now follows the bytes that a step covered.

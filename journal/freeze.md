# The freeze, and the slowest write of a move

The project's first figure is the wait of the slowest writes on a moving hot shard. All runs here are `bench hot-shard` at
8,000 writes/s on one 32-core virtual machine, where all members share one disk. Most are single runs, and the host's
speed varied by a factor of two within the hour, so only large differences count. "Quiet" means that nothing else ran on
the machine; otherwise builds and tests used its other cores and its disk.

## Roofline

A log write and `fdatasync` takes 0.41 to 0.45 ms at the median with three writers, and 2 to 4 ms at p99 with nothing else
running. A commit adds a round trip and two thread handoffs on each side: 0.6 to 0.9 ms idle, and about 1.5 ms beside a
copy. A change of owner needs one commit on each side and a message between them, so the floor is 1.6 to 2 ms idle and
3.3 ms directly after a copy. Without any move, the slowest write of a 10 s phase was 8 to 20 ms.

## Two designs

**Drain, then hand off** (the starting design; commit 1e581d0). Freeze, commit the last writes on the source, commit them
on the target, commit `Handoff`, commit `Activate`. Those are four commits in sequence, not the three that the design
counts. It needs a deadline, an unfreeze, a backoff and a limit on attempts.

**Carry the last writes in the handoff** (chosen). `Handoff` is appended in the same step as the freeze, and holds the
writes that the target has not committed. The target logs them with `Activate` and the first new writes.

The deadline protected against a target that stalls during the drain. But both designs commit to the switch on receipt of
a fresh acknowledgement, and both are exposed from then until the activation commits, which is two commits in either. So
the drain bought nothing. The writes are inside the entry, not only in the pinned log, because a source member that
installed a snapshot during the move lacks that log and could not finish the move as the next primary.

| Quiet, 60 moves | Freeze p50 / max | Slowest write per move, p50 / max | Hot write p99 |
|---|---|---|---|
| cb3e4bd | 8.7 / 51 ms | 16.6 / 80 ms | 32 ms |
| New handoff, smaller disk steps, smaller import batches, cache warming | 5.7 / 39 ms | 12.7 / 43 ms | 13 ms |

The handoff's gain by itself was not isolated on a quiet machine. On the busy one it was invisible (6.2 ms before, 7.3 ms
after), because other disk traffic had doubled the commit time between the two runs.

The simulator found one bug in the new design within 3,000 seeds: a deposed primary can hear that the target has imported
more than it ever appended. Reading the change found another that both designs had: a delayed change batch could be
appended after the `MoveInPrepare` of the next move.

## Where the time goes

Timestamps from all processes, medians of 70 moves, quiet: append 0.4 ms, source commit 1.4, notice and refusals 0.3,
delivery 0.3, import 0.2, target commit 1.6, notice back 0.3. The steps between the commits run once per move, so they stay
interpreted and cold in every cache.

## The outliers, one cause at a time

| Cause | How it was found | Change | Gain |
|---|---|---|---|
| A sync flushes every earlier write of the device | A C program with three log writers beside three 100 MB/s copies | Sync copies every 256 KiB, not 1 MiB; RocksDB and zero-filling in 128 KiB steps | Its p99: 8-10 ms to 2.4-6.7 ms (4 ms without copies, busy machine) |
| Freeing 8 MiB at once discards it synchronously | The same program | Steps of 1 MiB | Its p99: 9.5-18 ms to 6-7 ms |
| 3,000 imported writes in one commit | Event loop iterations of 10 ms and more after `MoveInBegin` | A window of 384 writes | Not isolated |
| The tail index built a skip list in each catch-up | Stack samples of slow iterations | Only field rows are ordered | Not isolated |
| The 128th call of a method handle generates a class for it | Two freezes of 13 and 18 ms, at moves 12 and 15 | Customization off; direct codecs for the request path | Those two stalls did not recur |
| The first use of a lambda generates its class | Stack samples: 15 to 30 ms on the first write that missed the cache | The build links every lambda into the class archive | Iterations above 12 ms in 40 to 45 moves: 4 to 1 |
| Untaken branches deoptimize on the first move | A guess | `PerMethodTrapLimit=0` | Slowest write 43 to 26 ms (ZGC) and 35 to 26 ms (G1); 8-9% fewer operations per core |
| Three copies share the disk | Most slow syncs fall in the copy phase | Default rate 60 MB/s, not 100 | At 40 MB/s, write p99 10.0 to 7.1 ms; moves take twice as long |
| Compaction rewrote all old request records every few seconds | 1.4 cores and 350 MB/s of disk writes once the shard had 140 MB | See `throughput.md` | Old files are no longer rewritten |

## What failed

- A first fix for the codec stall encoded a sample handoff when the move began. That only moved a 16 to 30 ms stall from
  the freeze to the start of the move, on the same event loop. It now happens at startup, on another thread.
- `DynamicCallSiteDesc.resolveCallSiteDesc` would link a lambda in one call, but JDK 25 passes its arguments unresolved.
- Run-queue delay looked likely, since stalls ended in `send` and `unpark`. The scheduler's statistics showed 1.6 µs per
  wake-up, so thread priorities were not tried.
- The collector does not matter here: freeze p50 was 5.7 ms with ZGC, 4.5 with G1 and 5.0 with the parallel collector, whose
  slowest write was 55 ms.

## What remains

One run had a stall of 75 to 95 ms in the syncs of all six nodes at once. Nothing in the product can hide that: the
members share the device. With a disk per member, the primary swaps to the other follower after 20 ms, but still waits for
its own disk. Committing on the two followers when the primary's disk stalls would remove that, and changes P1.

## Result

200 moves on a quiet machine at commit 066bcd9: freeze p50 3.9 ms and p99 12.0 ms, slowest write 21.7 ms. The run before
the compaction changes, beside other work, had 5.4 ms, 16.3 ms and 58.9 ms, which missed the bound. At 32,000 writes/s with
throttling, the slowest admitted write was 64 ms before the class archive and the lower copy rate, and 30 ms after. The move
of 8.6 GiB (71 ms) ran while compaction could still write 128 MiB/s on each node, and was not repeated at 64 MiB/s.

## Second measurement

Three alternating runs of 60 moves on a quiet machine, c69603e against fd38e8f. The newer commit has staged rows, the warm-up of
the write path and the postponement after slow commits (`fleet.md`), whose gains were not separated.

| | Freeze p50 | Longest freeze | Slowest write |
|---|---|---|---|
| Before | 3.8, 3.5, 3.2 ms | 18, 18, 17 ms | 21, 27, 28 ms |
| After | 3.1, 3.3, 3.3 ms | 6, 13, 7 ms | 19, 27, 19 ms |

The 4 s without moves that preceded each run had a slowest write of 10 to 13 ms, so the disk's own tail is now half of the figure.
The move of 8.6 GiB had a slowest write of 21 ms at 0fec00d, against 71 ms before the changes in `cold-data.md`.

## Writes while the handoff commits

On the fleet, 5 of 142 freezes exceeded 50 ms. A freeze waited for four members' disks and event loops in two commits, and
nothing can abort it. The source's commit has to precede the target's, but nothing requires that writes stop during it.

| Design | Verdict |
|---|---|
| The target's `Activate` is the switch, after a prepare entry on the source | One commit, but a new source primary must ask the target before it serves, and routers could learn a route that never becomes real. Not built |
| `Handoff` decides, and a second entry names the final sequence | The second entry adds a phase and no safety. Not built |
| Acknowledge the writes that follow `Handoff` only after `Activate` | Needs no change to forced recovery, but those writes wait as long as before. Not built |
| Writes follow `Handoff` until it commits, and the notice carries them, committed or not | Chosen |

This replaces the design's rule that no write follows an appended `Handoff`. The new rule is that none is appended after its
commit. Only the primary that appended `Handoff` can add writes, because a successor serves only after the entry has committed.
So every notice is a prefix of that primary's writes, and contains all that the source has committed or ever will. A write that
only the target commits had an unknown outcome, and its retry finds the stored reply. The coordinator's notice has no writes, so
it must name the appended sequence too.

A forced recovery was the difficult case: the survivor can hold `Handoff` without the acknowledged writes after it, and the
target would reuse their sequences. The notice then ends with an empty write after the lost range. Four mutants cover these rules;
random seeds catch two, and the other two need `HandoffTest` or `ForcedRecoveryTest`.

| Three alternating runs of 60 moves, quiet | Freeze p50 | Freeze p90 | Longest freeze | Slowest write per move, p50 | Slowest write |
|---|---|---|---|---|---|
| Before | 3.0, 3.4, 3.2 ms | 4.4, 4.8, 5.0 ms | 6.7, 8.6, 6.3 ms | 8.9, 9.0, 8.7 ms | 23, 23, 17 ms |
| After | 1.7, 1.8, 1.7 ms | 3.3, 3.1, 3.0 ms | 7.0, 7.7, 7.7 ms | 8.9, 9.4, 8.3 ms | 18, 22, 18 ms |

The freeze halved, and the slowest write did not change. On one machine it is not in the freeze: the 10 s without moves had
10 to 16 ms. Kernel stacks of the log threads on an 8-core machine showed a commit as three device requests (data, inode and flush;
the file system has no journal), and their slow ones were no more frequent beside a copy or a deletion than otherwise. Flushing the device through
another, clean file would save the inode write, but is not durable on every file system.

The next fleet run had one freeze of 65 ms in 201. The policy had seen the target's slow commits, and froze because its wait ends
after 4 s. It now waits without a limit for a target whose peak is above 40% of the budget, and the move aborts after 20 s.

## The smallest window of the change stream

The target commits one window as one batch, ahead of its other shards' requests. The window has grown with the round trip since
the fleet runs, so its minimum could fall from 384 writes to 96. The two alternated within each cluster.

| | 384 | 96 |
|---|---|---|
| Hot shard, 30 moves: longest freeze | 5.0, 4.9, 4.5, 5.6 ms | 4.1, 4.3, 2.1, 2.7 ms |
| Hot shard's write p99 | 8.9, 7.6, 9.4, 7.0 ms | 6.5, 7.8, 6.3, 8.2 ms |
| 410,000 operations/s: read p99, median of eight | 6.7 ms | 6.1 ms |
| Write p99 | 15.4 ms | 14.7 ms |

Only the first row is beyond the noise. Without cache warming, the same load had a read p99 of 7.6 to 67 ms.

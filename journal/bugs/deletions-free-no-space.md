# `NOSPACE` outlasted deletions, and the stores grew

**Found by** a rare failure of `SmallVolumeTest`, and repeated by an independent model tester with 2.5 MiB free on volumes of 64 MiB.

**Symptom.** A quarter of all fields or keys was deleted, and the group still refused writes 90 s later.

**Cause.** A log of each failed pass showed four:

- One step of a compaction could take about 3 MiB, and deletions are accepted with less than 1 MiB free.
- The pass for deleted fields never released the reserve. Members with 4 MiB of it waited with a limit of 0.7 MiB.
- Each failed pass folded another range, which takes space until its compaction. The next estimate could then miss the garbage, and was final without a further write.
- The compaction of a single file, which shrinks a backlog, does not bound the overlap of its output. One file of 275 KiB overlapped 7.5 MiB, so neither RocksDB nor a pass could ever compact it.

**Fix.** A compaction takes at most 3/256 of the volume, and below 4 GiB all levels have files of one size. Both passes use the reserve. A fold waits for the compaction of the previous range, and garbage that an
estimate has found stays due until a pass completes. A file that overlaps too much is split in its level.

The first three fixes passed the tester's script, as below. `SmallVolumeTest` then failed again on a loaded host, where its faster writes leave a backlog, and that led to the fourth.

| The tester's script, with 1.5 MiB free | Groups that resumed within 45 s |
|---|---|
| Before, `HDEL` | 0 of 4 |
| After, `HDEL` | 4 of 4, in 4 to 8 s |
| After, `DEL` | 4 of 4, in 1 to 5 s |

One of the 12 members in the second run had only 0.8 MiB free and no reserve before the deletions. It stopped following, and so never freed its space.

**Cost.** A volume below 4 GiB has about twice as many table files. Compactions on volumes below 17 GB run in more steps; their write amplification was not measured.

**Tests.** `LowSpaceCompactionTest`. `FullDiskTest` now also fills volumes just after a burst of writes, and keeps them below their margin while it expects `NOSPACE`.

## Three further causes

The finder's script then failed once on the merged code: 2 of 4 groups still refused writes after 90 s. The host's load was a wrong guess. On one core, the writers were slow and every member kept its reserve.
With one group on four cores, the script failed at once, and a log of each pass showed the levels:

| Cause | Fix |
|---|---|
| A file of level 0 had 4 MiB, the size of the whole reserve. A batch could have 4 MiB although a memtable has 0.5, and a flush writes all waiting memtables into one file. | A batch ends at a quarter of a memtable's limit on that volume |
| That file was compacted only together with the base level, which did not fit although the file alone did | It goes to an empty level two above the base level. RocksDB's own compactions then cut it to fit each lower level, which also keeps one block of deletions from overlapping the whole store. |
| Each failed pass released more of the reserve. That space counted as free, so further writes or the other program took it. | The margin rises by what the reserve lacks |

Splitting a file of one block at every key was rejected: a thousand deletions would take a thousand files.

With one group on four cores, writes resumed within 3 s in 4 of 4 runs, two with `HDEL` and two with `DEL`. With 0.3 to 1 MiB free, they resumed within 7 s in 3 of 3. In one of those, the other
program had taken a released reserve. That member restarted its node, and was rebuilt.

**Cost.** Batches are smaller on volumes below 2 GiB. A backlog that exceeds the free space passes through up to two more levels. Neither was measured.

**Tests.** `LowSpaceCompactionTest.levelZeroIsCompactedIfEachOfItsFilesFitsAlone`, `CapacityMonitorTest` and `DiskSpaceTest.writesThatWaitedForAStoreReachItInBatchesOfItsLimit`.

`SmallVolumeTest` then failed once, just as its nearly full primary switched over; the error itself was not recorded. A resend that gets `NOSPACE` gives `TIMEOUT`, and the next write of that slot `CLUSTERDOWN`,
which the test did not repeat. It now does, but only after a `TIMEOUT`. That this was the cause is inferred.

## Still open: a follower without space

A follower that has stopped for lack of space gets no deletion. It is rebuilt only once its peers have discarded the entries that it lacks, because its store and their logs may otherwise be a shard's second copy.
An idle group never discards them. A fix needs both peers to give up those entries when a copy of their stores would fit; that was not built.
`DiskSpaceTest.followerWithoutAnySpaceCatchesUpAfterTheDeletionOfAllKeys` is the expected failure.

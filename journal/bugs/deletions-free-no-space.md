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

**Still open.** The finder's script failed once on the merged code, on a host with a load of about 100: 2 of 4 groups still refused writes 90 s after the deletions. In each, at least two members
had freed nothing and wrote few table files, with 1.6 to 3.3 MiB free. The cause is not traced.

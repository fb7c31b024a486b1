# Compactions gave away the reserve that deletions need

## How it showed

A model that audited the journal listed a deletion that `FullDiskTest` once saw refused, with level 0 compacted at 8 files. An independent model
tester of the disk code saw the reserve fall from 13 MB to 1 MB without a write, while another program kept taking the free space.

## Cause

While a store had more than four files in level 0, the node released half of its reserve every 2 s, down to 1 MiB. The other program then took
that space. A unit test reproduces this. That it caused the first failure is inferred; that run was not repeated.

## Fix

Compactions leave twice the space below which deletions are refused. They take that part only when RocksDB is about to delay writes, or when a
compaction did not fit although the released space stayed free.

## Cost

On a volume without a free byte, level 0 may grow to 12 files before its compaction gets the whole reserve.

## Test

`BackgroundWorkTest.waitingCompactionLeavesTheReserveThatDeletionsNeed`. The simulator now rejects `NOSPACE` from a group without a volume fault, and
`SmallVolumeTest` fills one volume, then two, and requires writes to resume without a restart.

## A second cause

`FullDiskTest` then refused a deletion once more. It enlarges its volumes and fills them at once, and one member's log shows a reserve of 3 MB
instead of 20. The reserve did not grow for 5 s after a release, even with ample space. It now does, as `SpaceReserveTest` shows. A volume that
is filled before the next measurement still leaves the smaller reserve.

## A filled volume that does not stay full

`FullDiskTest` can also fail because a write is accepted. A running compaction holds its input and its output, and frees one of them after the other program has filled the
volume. The test's volumes were therefore enlarged from 320 to 800 MiB, which raised the margin from 32 to 80 MiB, and also allowed a larger reserve.

The product needs no more space. In six runs on 320 MiB, table files exceeded the live data by up to 13 MiB at a fill, and once by 34 MiB. The test has the former size again,
and fills a volume until that excess is below 20 MiB.

## Flushes

Each batch released the space of all memtables, because RocksDB may start a flush at any write. A program that kept taking the free space thus got the whole reserve within some dozens of deletions, without any flush.

Two attempts failed:

- Keeping the part for deletions was tried on a full tmpfs of 256 MiB with a reserve of 6 MiB. The flush of 1,000 deletions then failed with `No space left on device`, which restarts
  the node. Without that change it succeeded, and took 308 KiB of the reserve.
- Releasing that part only if the flush then fits would still give it away in steps, one for each batch.

RocksDB's event listener had been thought unusable, but only its callbacks for errors throw. A batch now keeps the part for deletions. The listener releases it as a flush begins, for that store alone, and only if the flush then fits.

A program can still take that one deficit before the flush writes it, and the node then restarts. Preventing that needs table files in space that is already allocated, which RocksDB does not offer.
Nor can the flush be repeated: the Java binding lacks `Resume`, and the automatic recovery [can deadlock](close-deadlock-on-full-volume.md). `BackgroundWorkTest.flushSucceedsAfterOneOfItsWritesHasMetAFullVolume` is the expected failure.

The tests are `FlushReserveTest` and `BackgroundWorkTest.onlyAFlushThatBeginsTakesThePartOfTheReserveForDeletions`.

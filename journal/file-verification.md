# Verifying files, and telling damage from errors

## The problem

One flipped filter bit on a move's sender reached all three targets. `SstFileReader.verifyChecksum` does not read filter partitions at
all. Opening the reader does, but only those that the block cache lacks, and an aborted move had left them there.

The opposite mistake was as bad. One `EIO` in `Files.exists`, a change of locale and an emptied spare segment each quarantined a whole
intact node.

## Table files

| Option | Result |
|---|---|
| Block checksums with no block cache | The obvious choice, and wrong: without a cache RocksDB never reads the filter partitions. The mutant `SkipFilterPartitions` is this option. |
| Block checksums with an empty cache for each file, and direct reads | Finds a flip in every byte of a small file. It cannot stop within a file, and cannot tell one valid file from another. Kept for the files of release 0.1.0. |
| A checksum that the sender computes for the checkpoint | It would certify a file that is already damaged. Not built. |
| RocksDB's CRC32C of each file in the manifest, compared by our own `O_DIRECT` reads | Chosen. The scrub can stop at any 4 KiB. The Java API has no setter for it, but accepts it as an option string. |

The cost of the checksum in flushes and compactions, and that of reading a copy back, were not measured. No request computes one.

## The manifest

RocksDB interprets a record's type and length before its checksum. The type 5 makes it loop forever, and a length beyond the end of the
file makes it drop the remaining records without an error. A timeout cannot stop a native loop, so we check the framing first.

The hard part is the tail, because a power loss must not count as damage, and a flipped bit must. A record is torn if the file ends
within it or its share of a sector is all zeros, unless another length makes its checksum valid. Every single flipped bit of a test
manifest is then reported. We also required that no valid record follows. The crash states refuted that: one flush appends two or more
records, and the later one can reach the device alone. Up to five may now follow an unwritten sector.

A manifest that has lost its end therefore opens at an earlier sequence, which the node compares with its log and group state.

## Damage or error

RocksDB's status does not decide it. It can wrap an I/O error in `Corruption` at an open, and it reports its own broken invariants in the
same way. The text of `errno` depends on the locale. So a failure counts only if it names a live table file, and an I/O error only if three
reads of our own fail while a state file is readable. A lack of descriptors or a dead device fails that reference read too.

RocksDB's event listener was the first choice for the errors of compactions. Its Java binding knows four of the eight error reasons, and throws
on that of a failed flush without a WAL. An error in RocksDB's log now triggers an empty write to each store that has counted one.

## The spare segment

An empty last file was either the spare or a segment with acknowledged records, because the spare was prepared only when its predecessor
was a quarter full. A marker file or a closing record would tell them apart, at one or two more syncs for each segment. Preparing the spare
right after the first batch costs no further I/O, and leaves the ambiguity only while that runs. The node then has an old disk, as after
damage to its last batch.

## The exit

`Runtime.halt` calls `exit`, whose destructors join RocksDB's threads. One that calls Java's logger after the JVM has stopped never
returns. A watchdog thread is stopped with the JVM, so a fatal error calls `_exit`.

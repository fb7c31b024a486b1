# A workload of real players

## Problem

Every published figure used 1 KB profiles that fit in memory. A production player has 300 KB, and a node eight times more data than
memory. A row layer for that needs a load that is repeatable, runs on the previous release and on other databases, and notices a
wrong item among 100 million.

## Checking the content

| Option | Verdict |
|---|---|
| Record every item of every login | 300 KB for each login; the history would outgrow the data |
| Read all players first, and compare checksums | Every run would start by reading all data |
| Let each write return the value that it replaces | Changes the workload |
| Values that describe themselves, and one checksum for each read | Chosen |

An item carries its writer and revision, and its other bytes follow from those. A login compares all bytes, and sums a checksum over the
items that this generator wrote in this run. Every write also counts a purchase, so the verifier knows their order and can replay the
sum. A later run can thus reuse a dataset. The cost is that a trade or a save also changes the profile.

A read of one item is a plain `HGET`, because a transaction would hide the cheapest read path. It shows no purchase count, so it is
checked against the highest count that its session had seen.

The check takes 0.6 ms for a mean player. At first it ran on the client's thread for large replies, where it counted as latency.
It now runs in a pool after the time is taken. The generator uses 1.2 cores at 68,000 operations/s.

The items were tuned to earlier measurements of 2.9x with LZ4 and 4.6x with Zstandard on 16 KiB pages. The first version gave 3.0 and
5.1; one more attribute gave 2.9 and 4.8. On 9a8acca, tables are 51% of the data.

## Limiting the page cache

A cgroup needs privileges. A process that occupies the other memory can trigger the kernel's out-of-memory killer. Evicting all table
files several times a second leaves no page cache, which penalizes systems that rely on it. `tools/storage_monitor.py` evicts whole files
in turn, only above a limit. That is cruder than the kernel's LRU, most of all for MongoDB's single file. Counting every page took 7% of
a core for about 2 GB of tables, so it samples a sixteenth.

## Measuring an older release

The administrative protocol and the client's handshake have changed. Running the old launcher for each move would start a JVM inside the
measured window. `tools/measure.py` instead puts the new bench jar among the old release's jars. This works while `bench` uses only the
released client API, and `ClusterControl` keeps its signatures.

The new scenarios reproduce the known faults of 9a8acca (8 cores, `--quick`, one run each):

| Scenario | Result | Limit |
|---|---|---|
| `login-burst` | 1,005 failed purchases; login p99 afterwards 442x | 0; 2x |
| `scan-flood` | Login p50 46x and 706x | 3x |
| `batch-job` | Read p99 32x, write p99 5.9x | 3x |
| `key-listing` | 977 calls | 1 |
| `hash-churn` | 13x | 1.5x |
| `mass-deletion` | 8.8x | 2x |

The quick `failover` test does not reproduce the slow recovery after a kill: 9a8acca passes it.

## Peers and the first comparison

Three 4-core virtual machines store, and a fourth has the generator and the router. Each server has 1.5 GiB and 660 MiB of page cache, for
12.9 GB. Each column is one run with 45 s of saturation, which is short for steady compaction. The machines had up to 28% steal time.

| | 9a8acca | Kvrocks, durable | Kvrocks, asynchronous | MongoDB | 324f476d |
|---|---|---|---|---|---|
| Operations/s | 55,400 | 6,100 | 12,300 | 2,400 | 63,100 |
| Per core-second | 6,700 | 2,500 | 4,200 | 460 | 8,000 |
| Purchases/s | 11,400 | 2,100 | 5,700 | 800 | 31,700 |
| Login p99, cached and cold, ms | 73, 53 | | 54, 72 | 51, 42 | 42, 105 |
| CPU of a cold login, ms | 6.4 | | 5.1 | 2.3 | 5.2 |
| Tables, GB | 6.6 | 5.0 | 5.0 | 7.3 | 3.2 |
| Bulk load, MB/s | 23 | | 36 | 55 | 47 |
| Bytes written per operation | 460 | 940 | 400 | 36,000 | 770 |

A first asynchronous run of Kvrocks, directly after its load, with 8 workers and `async_io`, reached only 6,500 operations/s. The table has 4
workers (16 for durable writes) and no `async_io`; the three changes were not separated. MongoDB used Snappy and one document for each player.
Several documents, and Zstandard on either peer, were not tried. Only the durable Kvrocks run had its history checked; it was valid.

The first version of the new row layer, f9783af4, ran alternately with 9a8acca on four other machines: 2 GiB for 17.2 GB, 60 s of
saturation, two runs each, histories not checked. A checked run of 13.9 million operations on one machine was valid.

| | 9a8acca | f9783af4 |
|---|---|---|
| Operations/s | 69,200; 50,100 | 67,900; 61,900 |
| Per core-second | 7,870; 6,450 | 9,080; 8,150 |
| Purchases/s | 14,400; 17,500 | 28,100; 24,700 |
| Cached login p99, ms | 80; 51 | 27; 27 |
| Cold login p99, ms | 134; 60 | 43; 34 |
| CPU of a cold login, ms | 8.0; 8.2 | 4.3; 4.3 |
| Tables, GB | 8.8; 9.0 | 4.2; 4.4 |
| Bulk load, MB/s, and its timeouts | 32, 672 | 63, 1 |
| Bytes written per operation | 600; 390 | 800; 880 |

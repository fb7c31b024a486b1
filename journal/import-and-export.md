# Import and export

Nobody could bring data in from Redis, or take it out. Both commands are now ordinary pipelined clients of the routers.

## The connection

| Option | Result |
|---|---|
| The Java client | Not built. Its calls are unordered, so the lines of one key would need their own queue, and it cannot scan all keys or talk to Redis. |
| Blocking RESP connections, each with a fixed set of slots | Chosen. P6 orders each key, the router waits through moves and failovers, and one reader serves both Redis and `export`. Every batch is idempotent, so a fault repeats it on the next router. |
| Table files that the members ingest | Not built. It needs a new kind of log entry that moves, splits, repairs and the backup all understand. |

A reply's size is unknown before it arrives. The reader keeps the replies up to 16 MiB, closes the connection, and continues with a smaller batch.

## Speed: the goal of twice 0.2.0's bulk load is missed

One group, its router and the client shared four cores of a host with a load average of 130 to 210. The data is 4,000 real players, 1.19 GB. The runs alternated, each on a new cluster.

| | MB/s | CPU of the router and the members, s |
|---|---|---|
| 0.2.0, `bench real-players` | 37.0, 28.7, 24.9 | 132, 134, 126, with a second of load afterwards |
| `import` | 32.8, 27.5, 21.3, with the JVM's warm-up | 119, 118, 119 |

The importer used 12 s of CPU, so the servers are the limit. The primary's profile is flat: no method has 5%, and the compiler takes a quarter of its CPU at this size.
I expected a gain from writing an inventory in one part instead of parts of 1,000 fields. It saved about 2 s of 121, which is within the noise. Doubling the rate needs the ingestion above.

Single runs: 100 keys took 1.0 s with the JVM's start, and a million keys of 110 bytes 48 s. `export` wrote the players in 19 and 24 s, and those small keys with 1 GB of large ones in 85 s.

With a young generation of 85 MiB, the keys in transit were promoted, and a comparison's resident memory reached 1.08 GB. With survivor spaces that hold them, an import of 1.4 GB stays at 316 MB.

## The cutover

| Option | Result |
|---|---|
| Replication with `PSYNC` | Needs an RDB parser, and the semantics of every write command |
| Keyspace notifications | Change the source's configuration |
| `CLIENT TRACKING ON BCAST` | Chosen. It names each changed key, which is then copied whole, so no command is interpreted. A large hash that changes often is expensive. |

A signal to finish would not prove that the last game server has stopped. The import therefore ends when it reads `min-replicas-to-write 1000`, with which the source itself refuses
writes. With 150,000 keys and 2,000 skewed writes/s, it exited 90, 80 and 70 ms after that command, and `--compare` found no difference.

## What an independent test by a model found

- **A passed deadline deleted a key that a later line extended.** A replay of `changes` lost such keys, with exit code 0. Skipping passed deadlines is not enough, because one can pass during
  the import, and a map of each key's last deadline grows with the input. Now each deadline is written 2^50 ms late and listed in a file. A second pass removes the offset wherever the key
  still has the listed deadline. That costs a read and a write for each such key. A server's keys need none of this, because each is copied whole.
- **`SWAPDB` sends no invalidation.** The import now fails if that command's call count changes.

## Resuming

A position is saved only after everything before it is durable. A Redis cursor is valid for one process, and keys that were copied before a write may be outdated, so a server's position counts
only while its run ID and its count of changes are the same. Otherwise an operator who stops the game and repeats an interrupted import would lose the writes in between.

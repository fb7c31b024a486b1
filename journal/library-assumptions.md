# What the code assumes about its libraries

## Problem

The simulator replaces RocksDB, ZooKeeper, Netty and the file system with models, so it cannot find a wrong assumption
about them. Each assumption below was compared with the library's source or manual page. Earlier findings are in
[shard-stores.md](shard-stores.md), [fencing-tokens.md](fencing-tokens.md) and [log-format.md](log-format.md).

## RocksDB 11.8.1

| Assumption | Source | Test |
|---|---|---|
| With the WAL off, a flush that waits makes every earlier write durable, even if another flush has already taken the memtable | `DBImpl::FlushMemTable` also waits for the immutable memtables. `FlushJob` syncs the table's directory, and `VersionSet` the manifest. | `RocksShardStoreTest.keepsExactlyFlushedBatchesInCrashImage` |
| A checkpoint contains the writes before it, with the WAL off | `checkpoint.h`: `log_size_for_flush` of 0 always flushes, and the Java binding passes that default | `reportsExactSequenceOfCheckpointDuringWrites` |
| Paced deletion never truncates a table that a checkpoint links to | `DeleteScheduler` truncates in steps only if the link count is 1 | None. `FileDeleterTest.preservesContentOfLinkedFiles` covers the same rule in Shardgate's deleter. |
| Staged rows are part of a flush and of a checkpoint | RocksDB does not know them. `flushStore` and `createCheckpoint` first write them, with their sequence, as one batch. | The first two tests above |
| A hand-encoded `WriteBatch` is valid | `write_batch.cc` gives the grammar, and `dbformat.h` the three type codes | `RocksShardStoreTest.matchesSortedMapModel` |
| `keyMayExist` reads no file, and false means absent | `DBImpl::KeyMayExist` sets `kBlockCacheTier`. **It also returns false for any error**, which this code accepts because a read without I/O sees only verified blocks. It can report an empty value as found, so the store treats that as not cached. | `returnsOnlyCorrectRowsFromPartialCache` |
| After a failed write, the store takes no more writes | `options.h`: `paranoid_checks` enters a read-only mode, and `max_bgerror_resume_count` of 0 turns off the resumption after retryable errors. The node exits on the first error. | The simulator's failed writes, on the model only |
| Damage to the manifest is reported | **Not at its end.** `log::Reader` ignores an incomplete last record, so the store opens at an earlier flush. `MemberData` then replays the log, or reports corruption if the log no longer reaches back that far. | `StoreCatalogTest.reportsCorruptionOrEarlierSequenceAfterManifestTruncation`, for the store only |
| `RocksDB.close` frees all of the instance's native memory | **No**: it leaves the private `defaultReadOptions_` open. `Databases.closeDatabase` closes it. | `RocksDatabaseCloserTest.freesTheReadOptionsThatRocksDbLeaks` |

## ZooKeeper 3.9.6 and Curator 5.9.0

| Assumption | Source | Test |
|---|---|---|
| An acknowledged transaction is durable on a quorum | **Only its bytes.** `FileTxnLog.commit` syncs the log file, and nothing syncs the directory after a log file is created or an epoch file is renamed. `DurableSnapshotLog.commit` now does. | None: it needs a power loss on a file system that does not sync a new file's name with the file |
| A member with an empty disk receives the whole tree | `FileTxnSnapLog.restore` gives it the zxid -1, and `ZKDatabase.getProposalsFromTxnLog` refuses a log that starts after that | `ZooKeeperMetadataStoreTest.memberWithEmptySnapshotFilesIsRestoredByTheOthers` |
| Shutting down a peer is safe at any time | **No.** `QuorumPeer.shutdown` interrupts the thread that may be writing a snapshot, the interrupt fails `FileChannel.force`, and `ZooKeeperServer.takeSnapshot` then exits the JVM, as in 1 of 200 runs of the restore tests. `DurableSnapshotLog.save` now writes on another thread. The shutdown also closes the files under that snapshot, which the first fix made fatal, so `close` now waits for it. | `DurableSnapshotLogTest` |
| A transaction of checks alone is a linearizable read | `Op.Check` has the kind `TRANSACTION`. `FollowerRequestProcessor` forwards it to the leader, and `CommitProcessor` waits for its commit. | The last test of this table |
| The watch on the candidates reports every change | **Not those during a disconnection**: `DataTree.setWatches` only registers a persistent watch again. `CuratorCacheImpl` rebuilds its cache after each reconnection. | None |
| ZooKeeper locks its data directory | **No.** `CoordinatorProcess` now takes the same lock as a storage node. | `InProcessClusterTest.refusesSecondCoordinatorOnTheSameDirectory` |
| The latch may report leadership after the session has expired | `LeaderLatch.handleStateChange` acts only on the client's connection events. The latch therefore decides only who tries to write. | `ZooKeeperMetadataStoreTest.laterSessionFencesWritesAndReadsOfAnEarlierOne` |

An epoch file's new name is durable only from the next commit. A power loss before that leaves the member an old disk,
which the coordinator tolerates.

### A restore test that reported lost metadata

`memberWithEmptySnapshotFilesIsRestoredByTheOthers` failed in CI with empty metadata, and in 37 of 100 runs with 20 JVMs
on 8 cores. The first guess was that the leader sends a `DIFF` to the emptied member, which would leave it a partial
tree. The source refutes that: the member reports the zxid -1, which is below every log, so `LearnerHandler.syncFollower`
sends a `SNAP`. The logs of all 100 runs showed one `SNAP`, and in all 100 the restored member's own database had the key.

The test was wrong. It compared what the elected candidate had read at its election. In every failed run, the writer had
been elected once, before its write, and was never deposed. The test now reads the restored member's database, and
then compares the contents of an election between two candidates that both started after the write.

The same loop found a product bug in 1 of 60 runs of the class: `ServerSocket.close` returns while a thread that is
blocked in `accept` still holds the port, so a coordinator that was restarted in the same JVM could not bind it.
`HistoryProbe.close` now joins that thread. `HistoryProbeTest` failed in 18 of 20 runs before, and in none of 20 after.
With these and the shutdown fixes in the table, both restore tests passed in 220 of 220 runs with 14 JVMs on 5 cores.

## Netty

The transport module's source was read at 4.2.21, and the TLS handler, epoll and the codecs at 4.2.7. The rows from
fragments onward are from a snapshot of 4.2.8.

| Assumption | Source | Test |
|---|---|---|
| The high water mark is only a signal: Netty buffers without a limit | `ChannelOutboundBuffer.incrementPendingOutboundBytes` only clears the writable flag. Both handlers enforce their own limits. | `ConnectionTest.closesConnectionAboveSendBufferLimit`, `RespServerTest.disconnectsClientThatNeverReads` |
| The pending bytes include those that TLS has yet to encrypt | `SslHandler`'s queue reports to the channel through a `PendingBytesTracker` | None with TLS |
| `channelWritabilityChanged` can run inside a write or flush | `ChannelOutboundBuffer.fireChannelWritabilityChanged` calls the pipeline directly. Both handlers therefore defer their work. | `ConnectionTest.withholdsRequestsUntilRepliesAreRead` |
| `setAutoRead(false)` stops input | **With two exceptions.** `SslHandler` reads until it has one whole record, and epoll reads everything that the kernel holds once the peer has shut down its output. Both are bounded, and both handlers accept input while paused. | `RespServerTest.answersPipelineOfHalfClosedConnection` |
| A half-closed connection can still be written to | **Not once a write blocks.** With epoll, 4.2.21 removes the socket from the epoll set at the end of input, and its later request for writability fails. A client that read 500 KB every 15 ms received 6 of 14.85 MB. That run passed 1 of 12 times with 4.2.21, and 12 of 12 with 4.2.22, which the build now uses. | `RespServerTest.answersHalfClosedClientThatReadsSlowly` |
| A write releases its buffer, also on a closed channel | `AbstractChannel.AbstractUnsafe.write` | `LeakCheck`, in the transport tests |
| A failed write with the void promise is reported | `VoidChannelPromise` fires `exceptionCaught`, which closes the connection | None |
| A large message's fragments may refer to a heap buffer that grows later | `UnpooledHeapByteBuf.capacity` copies to a new array and leaves the old one intact. A pooled buffer would reuse it, so `LargeMessage` is unpooled under every allocator. | `ConnectionTest.deliversLargeAndSmallAppendsInOrder` |
| Joining fragments copies nothing, and releasing the result releases them | `CompositeByteBuf` consolidates only above its component limit, which is the fragment count | `FrameDecoderTest`, with `LeakCheck` |
| BoringSSL verifies the host name, and its native memory is freed with the channel | `ReferenceCountedOpenSslClientContext` passes the engine to the JDK's extended trust manager; `SslHandler.handlerRemoved0` releases the engine | `AuthenticationTest.refusesUntrustedCertificateOtherHostAndPlainText` |
| `close` drops unsent data | **Not with TLS**: `SslHandler` first flushes, for up to 3 s. The kernel also delivers after a close, so a router already treats such a write's outcome as unknown. | The simulator's late delivery |
| `connect` does not block | **It does for a host name**: `DefaultNameResolver` calls the JDK on the event loop. The servers already resolved on other threads, and the Java client now does. | `ShardgateClientTest.answersCallsWhileTheLookupOfAnotherRouterBlocks` |
| A periodic task survives an exception | **No**: `ScheduledFutureTask.run` ends it silently. The Java client's timer ran callbacks and caught only `RuntimeException`; it now catches `Error` too. | `failsTheOtherCallsAfterACallbackThrowsAnError` |

## fsync

| Assumption | Source | Code and test |
|---|---|---|
| Syncing a file does not sync its name | fsync(2) | `DurableFiles` syncs the directories of a rename, and of a new directory. No test in this repository cuts power. |
| `fdatasync` covers the metadata that a later read needs, such as the size of a growing segment | fsync(2) | `SegmentIo.syncFile` |
| A writeback error may be reported only to the descriptors that were open at that time, so a later successful sync proves nothing | fsync(2), `EIO` | No sync is retried, and the process exits: `SegmentedLogTest.refusesChangesAfterFailedCall` |
| What a restarted process reads may not be durable yet | Follows from the above: `SIGKILL` leaves the page cache and the device's cache | `LogRecovery` syncs the last segment, and `DataDirectory.syncDirectories` the names |

Remaining limit: without `O_DIRECT`, pages whose writeback failed can stay readable in the page cache. A node that is
restarted without a reboot may then count entries that its disk lacks. It is an old disk after the next power loss.

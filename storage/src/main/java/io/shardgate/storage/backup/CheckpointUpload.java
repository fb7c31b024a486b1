package io.shardgate.storage.backup;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.backup.format.CheckpointIndex;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.commands.ShardDigest;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the rows of one snapshot of a shard in paced parts, and then their index. A member that confirms another's upload only
 * computes their digest. A disputed or damaged store completes neither.
 */
final class CheckpointUpload extends Upload {
    private static final int CHUNKS_PER_PART = 32;
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** It is above every row key, whose first byte is an ASCII character. */
    private static final byte[] END_KEY = {-1};

    private record Source(ShardReplica replica, StoreSnapshot snapshot, CheckpointName name) {}

    private final class Part implements RowVisitor {
        final List<RowChange> rows = new ArrayList<>();
        final long maxBytes;
        long byteCount;

        Part(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        @Override
        public boolean visitRow(byte[] key, byte[] value) {
            digester.addRow(key, value);
            rows.add(RowChange.createChange(key, value));
            byteCount += key.length + value.length;
            return byteCount + (long) ROW_OVERHEAD_BYTES * rows.size() < maxBytes;
        }
    }

    private final CheckpointContent content;
    private final List<byte[]> firstKeys = new ArrayList<>();
    private final ShardDigest digester = new ShardDigest();
    private long digest;
    private boolean isAwaitingMark;
    private @Nullable Source openSource;
    private boolean isReading;
    private long byteCount;

    /** The archive's lane writes it before the callback of that call reads it. */
    private boolean hasAllParts;

    CheckpointUpload(UploadContext context, Peer requester, UploadRequest request, CheckpointContent content) {
        super(context, requester, request);
        this.content = content;
    }

    @Override
    void readContent() {
        ShardReplica replica = findIntactReplica();
        if (!checkMember() || replica == null) {
            failWithoutStore();
        } else if (replica.getCommittedSequence() < content.minSequence()
                || context.data().state().getCommitIndex() < content.minIndex()) {
            waitForCommit();
        } else if (content.markId() == 0) {
            openSnapshot(replica);
        } else {
            isAwaitingMark = true;
            sendReply();
            watchMark();
        }
    }

    /** Runs when a mark takes effect, before any later entry does. */
    void handleMark(long markId) {
        if (!isAwaitingMark() || markId != content.markId()) {
            return;
        }
        isAwaitingMark = false;
        ShardReplica replica = findIntactReplica();
        if (!checkMember() || replica == null || replica.getCommittedSequence() < content.minSequence()) {
            failWithoutStore();
        } else {
            openSnapshot(replica);
        }
    }

    @Override
    long getDigest() {
        return digest;
    }

    @Override
    boolean isAwaitingMark() {
        return isAwaitingMark && isRunning();
    }

    @Override
    boolean needsArchive() {
        return !content.isDigestOnly();
    }

    @Override
    void releaseResources() {
        Source source = openSource;
        if (source != null && !isReading) {
            openSource = null;
            context.node()
                    .runBlocking(WorkerLane.READ, source.snapshot()::closeSnapshot, source.replica()::releaseStore);
        }
    }

    /** The mark may be lost with its term. */
    private void watchMark() {
        if (isAwaitingMark && checkMember()) {
            scheduleStep(RETRY_DELAY_NANOS, this::watchMark);
        }
    }

    private void openSnapshot(ShardReplica replica) {
        replica.retainStore();
        replica.openSnapshot(opened -> opened.ifPresentOrElse(
                snapshot -> {
                    Source source = new Source(
                            replica,
                            snapshot,
                            new CheckpointName(content.shardId(), snapshot.getSequence(), getUploadId()));
                    openSource = source;
                    watchStore(source);
                    readPart(source, new byte[] {0});
                },
                () -> {
                    replica.releaseStore();
                    failWithoutStore();
                }));
    }

    /** The snapshot keeps the store open, and a repair or a move must not wait for the archive. */
    private void watchStore(Source source) {
        if (checkStore(source)) {
            scheduleStep(RETRY_DELAY_NANOS, () -> watchStore(source));
        }
    }

    private boolean checkStore(Source source) {
        if (!isRunning() || !source.replica().equals(findIntactReplica())) {
            failWithoutStore();
            releaseResources();
        }
        return isRunning();
    }

    private void readPart(Source source, byte[] fromKey) {
        if (!checkStore(source)) {
            return;
        }
        long startNanos = context.node().getNanoTime();
        Part part = new Part((long) CHUNKS_PER_PART * context.node().settings().getChunkBytes());
        isReading = true;
        source.replica()
                .getHandle()
                .runTask(
                        WorkerLane.READ,
                        _ -> {
                            source.snapshot().scanRows(fromKey, END_KEY, part);
                            return Optional.empty();
                        },
                        _ -> {
                            isReading = false;
                            if (checkStore(source)) {
                                writePart(source, part, startNanos);
                            }
                        });
    }

    private void writePart(Source source, Part part, long startNanos) {
        CheckpointName name = source.name();
        if (part.rows.isEmpty()) {
            digest = digester.finishDigest();
            if (content.isDigestOnly()) {
                completeCheckpoint(name);
            } else {
                writeIndex(name);
            }
            return;
        }
        int partIndex = firstKeys.size();
        firstKeys.add(part.rows.getFirst().key());
        byteCount += part.byteCount;
        byte[] nextKey = RowTables.createSuccessor(part.rows.getLast().key());
        long nextNanos =
                startNanos + part.byteCount * SECOND / request.settings().checkpointBytesPerSecond();
        Runnable nextRead = () ->
                scheduleStep(Math.max(0, nextNanos - context.node().getNanoTime()), () -> readPart(source, nextKey));
        if (content.isDigestOnly()) {
            countProgress();
            nextRead.run();
        } else {
            writeObject(archive -> archive.writePart(name, partIndex, part.rows), part.byteCount, nextRead);
        }
    }

    /** An archive that has returned to an earlier state during the upload may have the last point, but not the first parts. */
    private void writeIndex(CheckpointName name) {
        writeObject(
                archive -> {
                    archive.writeIndex(name, new CheckpointIndex(firstKeys));
                    hasAllParts = archive.hasAllParts(name, firstKeys.size());
                },
                0,
                () -> {
                    if (hasAllParts) {
                        completeCheckpoint(name);
                    } else {
                        failUpload("the archive has lost a part of the checkpoint of shardId=" + name.shardId());
                    }
                });
    }

    private void completeCheckpoint(CheckpointName name) {
        completeUpload(List.of(new UploadedRange(name.shardId(), name.sequence(), name.sequence(), byteCount)));
    }

    private @Nullable ShardReplica findIntactReplica() {
        ShardState shard = context.data().state().findShard(content.shardId());
        return shard == null || !shard.getPhase().hasStore() || shard.isDamaged() || shard.isDisputed()
                ? null
                : context.data().replicas().findReplica(shard.getStoreId());
    }

    private void failWithoutStore() {
        failUpload("the member has no intact, undisputed store of shardId=" + content.shardId());
    }
}

package io.shardgate.coordinator.zookeeper;

import static java.util.Objects.requireNonNullElse;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.RestartWitness;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.file.ContinuityFile;
import java.io.IOException;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * The continuity record of a member names all progress that it has acknowledged, and every probe that it has answered. A restart on a disk with
 * that progress equals a pause, so it continues the {@link RestartWitness}, and with it the metadata epoch. Its {@link WriteWitness} continues on any
 * disk. Thread-safe.
 */
final class MemberContinuity implements AutoCloseable {
    private static final RecordCodec<MemberContinuityRecord> CODEC = new RecordCodec<>(MemberContinuityRecord.class);

    private record MemberContinuityRecord(
            @Tag(1) long acceptedEpoch,
            @Tag(2) long currentEpoch,
            @Tag(3) long lastZxid,
            @Tag(4) RestartWitness.State witness,
            @Tag(600) @Nullable WriteWitness writeWitness) {
        boolean isReachedBy(DurableProgress progress) {
            return progress.acceptedEpoch() >= acceptedEpoch
                    && progress.currentEpoch() >= currentEpoch
                    && progress.getLastZxid() >= lastZxid;
        }
    }

    final RestartWitness witness;

    private final ContinuityFile file;
    private DurableProgress progress;
    private RestartWitness.State witnessState;
    private WriteWitness writeWitness;

    MemberContinuity(ZooKeeperSettings settings, DatabaseRecovery.Database database) throws IOException {
        file = settings.continuityDirectory()
                .openCoordinatorFile(settings.dataDirectory(), settings.advertisedAddress());
        progress = database.progress();
        byte[] content = file.readContent();
        MemberContinuityRecord recorded = content == null ? null : CODEC.decodeRecord(content);
        witnessState = recorded != null
                        && recorded.isReachedBy(progress)
                        && readFormatLevel(database.tree()) >= FormatLevels.COORDINATOR_CONTINUITY
                ? recorded.witness()
                : RestartWitness.State.createInitial(EpochWitnesses::createRandomId);
        writeWitness = requireNonNullElse(recorded == null ? null : recorded.writeWitness(), WriteWitness.NONE)
                .beginProcess(EpochWitnesses.createRandomId());
        witness = new RestartWitness(EpochWitnesses::createRandomId, witnessState, this::recordWitnessState);
        writeRecord();
    }

    private static int readFormatLevel(@Nullable DataTree tree) {
        DataNode node =
                tree == null ? null : tree.getNode(FencedSession.METADATA_PATH + "/" + MetadataStore.FORMAT_KEY);
        return StoredMetadata.decodeFormatLevel(node == null ? null : node.getData());
    }

    /** Call it after a sync and before its acknowledgement, or before a truncation. */
    synchronized void recordProgress(DurableProgress newProgress) {
        progress = newProgress;
        writeRecord();
    }

    synchronized WriteWitness getWriteWitness() {
        return writeWitness;
    }

    /** Call it before {@code newState} is an answer. */
    synchronized void recordWriteWitness(WriteWitness newState) {
        writeWitness = newState;
        writeRecord();
    }

    private synchronized void recordWitnessState(RestartWitness.State newState) {
        witnessState = newState;
        writeRecord();
    }

    private void writeRecord() {
        file.writeContent(CODEC.encodeRecord(new MemberContinuityRecord(
                progress.acceptedEpoch(),
                progress.currentEpoch(),
                progress.getLastZxid(),
                witnessState,
                writeWitness)));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

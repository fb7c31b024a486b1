package io.shardgate.coordinator.zookeeper;

import static java.util.Objects.requireNonNullElse;

import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.file.ContinuityFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The continuity record of a coordinator. It holds the {@link WriteWitness}, which continues on any disk. Thread-safe. */
final class MemberContinuity implements AutoCloseable {
    private static final RecordCodec<MemberContinuityRecord> CODEC = new RecordCodec<>(MemberContinuityRecord.class);

    /** Release 0.4.0 also used the tags 1 to 3. */
    private record MemberContinuityRecord(
            @Tag(4) RestartIds restartIds,
            @Tag(600) @Nullable WriteWitness writeWitness) {}

    /** Release 0.4.0 requires them after a rollback. They are random, so that it continues no epoch by them. */
    private record RestartIds(
            @Tag(1) long incarnation, @Tag(2) long witnessId) {}

    private final RestartIds restartIds = new RestartIds(EpochWriter.createRandomId(), EpochWriter.createRandomId());
    private final ContinuityFile file;
    private WriteWitness writeWitness;

    MemberContinuity(ZooKeeperSettings settings) throws IOException {
        file = settings.continuityDirectory()
                .openCoordinatorFile(settings.dataDirectory(), settings.advertisedAddress());
        byte[] content = file.readContent();
        MemberContinuityRecord recorded = content == null ? null : CODEC.decodeRecord(content);
        writeWitness = requireNonNullElse(recorded == null ? null : recorded.writeWitness(), WriteWitness.NONE)
                .beginProcess(EpochWriter.createRandomId());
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

    private void writeRecord() {
        file.writeContent(CODEC.encodeRecord(new MemberContinuityRecord(restartIds, writeWitness)));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

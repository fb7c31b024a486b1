package io.shardgate.server.history;

import static io.shardgate.storage.log.ShardWrite.NO_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.commands.keyspace.KeyChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive of release 0.3.0, whose writes have only their uploader's time. That clock is correct, and the coordinator's may be wrong. */
class UndatedWritesRestoreTest {
    private static final long COORDINATOR_OFFSET_MILLIS = -120_000;

    private ArchivedShard shard;

    @BeforeEach
    void createShard(@TempDir Path directory) throws IOException {
        shard = new ArchivedShard(directory);
        shard.retention = null;
    }

    @Test
    void restoreToATimeIsRefusedOrHasNoLaterWrite() throws IOException {
        archiveWrite(205_000, "SET {ann} gold");
        shard.writePoint(210_000 + COORDINATOR_OFFSET_MILLIS);
        shard.writePoint(220_000 + COORDINATOR_OFFSET_MILLIS);
        archiveWrite(225_000, "DEL {ann}");
        shard.writePoint(230_000 + COORDINATOR_OFFSET_MILLIS);
        shard.writePoint(400_000 + COORDINATOR_OFFSET_MILLIS);

        TagHistory history;
        try {
            history = new TagHistory(shard.archive, HashTag.parseTag("ann"), Instant.ofEpochMilli(215_000), _ -> {});
            history.readNewPoints();
        } catch (IOException refusal) {
            assertThat(refusal).hasMessageContaining("clock");
            return;
        }

        assertThat(history.readKeys())
                .as("the keys at a time before their deletion")
                .hasSize(1);
    }

    @Test
    void fastCoordinatorClockMakesNoRestoreLackAnEarlierWrite() throws IOException {
        shard.writePoint(210_000);
        archiveWrite(95_000, "SET {ann} gold");
        shard.writePoint(220_000);

        assertThatThrownBy(() -> readKeys(210_500)).hasMessageContaining("clock");
        assertThat(readKeys(210_000))
                .as("the keys at the exact time of a point")
                .isEmpty();
    }

    @Test
    void fastCoordinatorClockIsNoticedAtALaterWriteOfAnIdleShard() throws IOException {
        shard.writePoint(210_000);
        shard.writePoint(220_000);
        shard.writePoint(320_000);
        archiveWrite(211_000, "SET {ann} gold");
        shard.writePoint(340_000);

        assertThatThrownBy(() -> readKeys(215_000)).hasMessageContaining("clock");
    }

    @Test
    void agreeingClocksDecideATime() throws IOException {
        archiveWrite(205_000, "SET {ann} gold");
        shard.writePoint(210_000);
        shard.writePoint(220_000);
        archiveWrite(225_000, "DEL {ann}");
        shard.writePoint(230_000);
        shard.writePoint(240_000);

        assertThat(readKeys(215_000)).hasSize(1);
        assertThat(readKeys(235_000)).isEmpty();
    }

    private List<KeyChange> readKeys(long timeMillis) throws IOException {
        TagHistory history =
                new TagHistory(shard.archive, HashTag.parseTag("ann"), Instant.ofEpochMilli(timeMillis), _ -> {});
        history.readNewPoints();
        return history.readKeys();
    }

    private void archiveWrite(long uploaderTimeMillis, String commandLine) throws IOException {
        shard.runWrite(NO_TIME, commandLine);
        SegmentName name = new SegmentName(0, shard.getSequence() - 1, shard.getSequence());
        byte[] payload = shard.archive.readSegment(name).getFirst().payload();
        shard.archive.writeSegment(name, List.of(new ArchivedWrite(shard.getSequence(), uploaderTimeMillis, payload)));
    }
}

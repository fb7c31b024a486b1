package io.shardgate.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The key "b" is in shard 0, which is a trade's home. Its group is down at the point that has the participant's part in shard 1. */
class LateHomePartTest {
    private static final byte[] HOME_KEY = "b".getBytes(UTF_8);
    private static final byte[] ATTEMPT_ID = "attempt".getBytes(UTF_8);

    private final List<Integer> deliveredShardIds = new ArrayList<>();
    private ClusterArchive archive;

    @BeforeEach
    void archiveParticipant(@TempDir Path directory) throws IOException {
        archive = ClusterArchive.createArchive(
                new ObjectStores(), "file://" + directory, ClusterIds.createClusterId(2, false, 1));
        writePoint(1, PointName.Kind.CONSISTENT, 0, 0);
        writeSegment(1, new RowChange(RowChange.Kind.DELETE, TransactionRows.createIntentKey(0, ATTEMPT_ID), HOME_KEY));
        writePoint(2, PointName.Kind.INCONSISTENT, 0, 1);
    }

    @Test
    void participantFollowsAHomeThatOnlyALaterPointHas() throws IOException {
        byte[] decision = new CommitDecision(HOME_KEY, List.of()).encodeValue();
        writeSegment(0, new RowChange(RowChange.Kind.PUT, TransactionRows.createDecisionKey(0, ATTEMPT_ID), decision));
        writePoint(3, PointName.Kind.CONSISTENT, 1, 1);

        readPoints();

        assertThat(deliveredShardIds).containsExactlyInAnyOrder(0, 1);
        assertThat(deliveredShardIds).as("the shards of the feed's lines").containsExactly(0, 1);
    }

    @Test
    void participantWhoseHomeIsNeverArchivedIsCountedAndCanBeRead() throws IOException {
        HistoryReader reader = readPoints();
        assertThat(deliveredShardIds).isEmpty();
        assertThat(reader.listWaitingShardIds()).containsExactly(1);

        reader.readWaitingWrites();

        assertThat(deliveredShardIds).containsExactly(1);
    }

    @Test
    void participantWaitsOnlyUntilTheHomesChainHasGrown() throws IOException {
        writeSegment(0, new RowChange(RowChange.Kind.DELETE, RowKeys.createHeadKey(HOME_KEY), new byte[0]));
        writePoint(3, PointName.Kind.INCONSISTENT, 1, 1);

        assertThat(readPoints().listWaitingShardIds()).isEmpty();
        assertThat(deliveredShardIds).containsExactly(0, 1);
    }

    private HistoryReader readPoints() throws IOException {
        List<PointName> names = archive.listPoints();
        HistoryReader reader =
                HistoryReader.startAfterPoint(archive, names, names.getFirst(), null, new ShardRecorder());
        reader.readNewPoints();
        return reader;
    }

    private void writeSegment(int shardId, RowChange change) throws IOException {
        byte[] payload = new ShardWrite(shardId, 1, List.of(change)).encodePayload();
        archive.writeSegment(new SegmentName(shardId, 0, 1), List.of(new ArchivedWrite(1, 0, payload)));
    }

    private void writePoint(int number, PointName.Kind kind, long homeSequence, long participantSequence)
            throws IOException {
        List<ShardChain> chains = List.of(
                new ShardChain(0, 0, homeSequence, List.of(), null, 0),
                new ShardChain(1, 0, participantSequence, List.of(), null, 0));
        archive.writePoint(
                new PointName(number, number, kind),
                new RestorePoint(1, FormatLevels.MIN_RUNNING, List.of(), chains, List.of(), 0));
    }

    private final class ShardRecorder implements HistoryReader.Listener {
        @Override
        public void handleEntry(
                FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write) {
            deliveredShardIds.add(position.shardId());
        }

        @Override
        public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
            throw new AssertionError("unexpected gap of shardId=" + shardId);
        }
    }
}

package io.shardgate.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.ChunkedValue;
import io.shardgate.core.codec.FormatLevels;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongValueFeedTest implements HistoryReader.Listener {
    private final List<String> events = new ArrayList<>();

    @Test
    void writeWhoseChunksPrecedeTheBackupIsAGap(@TempDir Path directory) throws IOException {
        ArchivedShard shard = new ArchivedShard(directory);
        WriteRequest request = new WriteRequest(
                "save".getBytes(UTF_8), ArchivedShard.encodeArguments("SET {ann} " + "x".repeat(1 << 20)));
        CommandEngine engine = new CommandEngine(60_000);
        engine.speculateWrite(shard, request, TimeBounds.createExact(1));
        shard.isArchiving = false;
        for (ChunkedValue value = request.findIncompleteValue(); value != null; value = request.findIncompleteValue()) {
            shard.logChanges(1_000, value.createNextEntry(shard));
        }
        shard.isArchiving = true;
        long sequence = shard.getSequence();
        PointName firstName = new PointName(1, 10_000, PointName.Kind.INCOMPLETE);
        ShardChain chain = new ShardChain(0, sequence, sequence, List.of(), null, 0);
        shard.archive.writePoint(
                firstName, new RestorePoint(1, FormatLevels.MAX_SUPPORTED, List.of(), List.of(chain), List.of(), 0));
        shard.logChanges(
                11_000,
                engine.executeWrite(shard, request, TimeBounds.createExact(1)).changes());
        shard.writeCheckpoint();
        shard.runWrite(12_000, "SET {bob} sword");
        shard.writePoint(2, 20_000);

        HistoryReader.startAfterPoint(shard.archive, List.of(firstName), firstName, null, this)
                .readNewPoints();

        assertThat(events)
                .containsExactly("gap from " + (sequence + 1) + " to " + (sequence + 1), "write " + (sequence + 2));
    }

    @Override
    public void handleEntry(FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write) {
        events.add("write " + entry.sequence());
    }

    @Override
    public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
        events.add((isLost ? "loss" : "gap") + " from " + (previousSequence + 1) + " to " + lastSequence);
    }
}

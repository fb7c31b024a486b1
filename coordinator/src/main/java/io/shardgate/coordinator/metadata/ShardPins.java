package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards that only the command {@code move} may move. */
public final class ShardPins {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardPins.class);

    @Tag(101)
    record ShardPinRecord(@Tag(1) int shardId) implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "pinned-shard-" + shardId;
        }
    }

    private final MetadataWriter writer;
    private final Set<Integer> shardIds = new TreeSet<>();

    public ShardPins(MetadataWriter writer, List<ShardPinRecord> storedPins) {
        this.writer = writer;
        storedPins.forEach(pin -> shardIds.add(pin.shardId()));
    }

    public boolean isPinned(int shardId) {
        return shardIds.contains(shardId);
    }

    public List<Integer> listShardIds() {
        return List.copyOf(shardIds);
    }

    public void pinShard(int shardId) {
        if (shardIds.add(shardId)) {
            LOGGER.info("shardId={}: pinned by an operator", shardId);
            writer.putEntry(new ShardPinRecord(shardId));
        }
    }

    public void unpinShard(int shardId) {
        if (shardIds.remove(shardId)) {
            LOGGER.info("shardId={}: unpinned by an operator", shardId);
            writer.deleteEntry(new ShardPinRecord(shardId));
        }
    }
}

package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The balancer's splits that a coordinator may have asked a primary to log, and whose outcome is not known yet. */
public final class SplitSwitches {
    /** Only the primary of {@code term} logs the split of {@code route}. */
    @Tag(value = 807, level = FormatLevels.SPLIT_SWITCHES)
    public record SplitSwitchRecord(
            @Tag(1) ShardRoute route, @Tag(2) long term) implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "split-switch-" + route.shardId();
        }
    }

    private final MetadataWriter writer;
    private final Map<Integer, SplitSwitchRecord> recordsByShardId = new TreeMap<>();

    public SplitSwitches(MetadataWriter writer, List<SplitSwitchRecord> storedRecords) {
        this.writer = writer;
        storedRecords.forEach(stored -> recordsByShardId.put(stored.route().shardId(), stored));
    }

    public @Nullable SplitSwitchRecord findSwitch(ShardRoute route) {
        SplitSwitchRecord stored = recordsByShardId.get(route.shardId());
        return stored != null && stored.route().equals(route) ? stored : null;
    }

    public void addSwitch(SplitSwitchRecord added) {
        if (!added.equals(recordsByShardId.put(added.route().shardId(), added))) {
            writer.putEntry(added);
        }
    }

    public void removeSwitches(Predicate<SplitSwitchRecord> filter) {
        for (SplitSwitchRecord removed :
                recordsByShardId.values().stream().filter(filter).toList()) {
            recordsByShardId.remove(removed.route().shardId());
            writer.deleteEntry(removed);
        }
    }
}

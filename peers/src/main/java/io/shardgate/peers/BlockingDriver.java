package io.shardgate.peers;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.client.ClientSettings;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A driver whose client library blocks. */
abstract class BlockingDriver implements Driver {
    final PlayerRecords records;
    final BlockingExecutor executor;

    BlockingDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
        if (dataset.getParameters().saveBytes() != 0 && !dataset.hasRealPlayers()) {
            throw new IllegalArgumentException("the peer drivers do not support --value-size="
                    + dataset.getParameters().saveBytes());
        }
        if (!dataset.getParameters().itemSizes().isEmpty()) {
            throw new IllegalArgumentException("the peer drivers store items as text, and do not support --item-size");
        }
        records = new PlayerRecords(dataset);
        executor = new BlockingExecutor(connectionCount, settings.getCallTimeout());
    }

    static String decodeText(byte[] bytes) {
        return new String(bytes, StandardCharsets.US_ASCII);
    }

    /** Returns the items of a new real player, by their field names. */
    final Map<String, String> createInitialItems(int playerId) {
        Items items = records.dataset().getItems();
        return IntStream.range(0, items.countItems(playerId))
                .mapToObj(Items::getInitialId)
                .collect(Collectors.toMap(
                        itemId -> decodeText(Items.createName(itemId)),
                        itemId -> decodeText(items.createInitialValue(playerId, itemId))));
    }

    @Override
    public final int getShardCount() {
        return PeerCluster.SHARD_COUNT;
    }

    @Override
    public final Map<String, Long> getRetryCounts() {
        return executor.getRetryCounts();
    }
}

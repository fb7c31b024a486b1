package io.shardgate.peers;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.PlayerRecords;
import io.shardgate.client.ClientSettings;
import java.util.Map;

/** A driver of a {@link PeerCluster} whose client library blocks. */
abstract class BlockingDriver implements Driver {
    final PlayerRecords records;
    final BlockingExecutor executor;

    BlockingDriver(ClientSettings settings, int connectionCount, Dataset dataset) {
        if (dataset.getParameters().saveBytes() != 0) {
            throw new IllegalArgumentException("the peer drivers do not support --value-size="
                    + dataset.getParameters().saveBytes());
        }
        records = new PlayerRecords(dataset);
        executor = new BlockingExecutor(connectionCount, settings.getCallTimeout());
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

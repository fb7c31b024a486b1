package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoredPoolPlacementTest extends PoolScenario {
    private static final int POOL_SHARD_ID = 2;

    @Test
    void childrenOfABoundPoolAreDownloadedOnlyInItsRegion() throws IOException {
        createCluster(2, new PoolSpecification("eu", 1, EVEN_REGION));
        scenario.completeSplit(POOL_SHARD_ID);
        ArchiveFixture backup = new ArchiveFixture(scenario);
        PointName name = backup.archive.listPoints().getLast();
        RestorePoint point = backup.archive.readPoint(name);
        Map<String, byte[]> objects = cluster.getArchive().getObjects();

        // The checker of regions knows only the pools that a cluster was asked for.
        createCluster(2, new PoolSpecification("eu", 1, EVEN_REGION));
        cluster.getArchive().getObjects().putAll(objects);
        List<Envelope> downloads = scenario.recordMessages(envelope -> envelope.message()
                        instanceof DownloadRequest request
                && request.shardIds().stream().anyMatch(shardId -> ShardIds.getRootId(shardId) == POOL_SHARD_ID));
        RestoreSource source = new RestoreSource(SimulatedArchive.URL, backup.archive.clusterId(), name.formatName());
        cluster.runCommand(
                new AdminCommand.RestoreArchive(source, point.pools(), point.listShardIds()), AdminResult.Done.class);

        assertThat(downloads).isNotEmpty().allMatch(envelope -> ((StorageHost) envelope.receiver()).getGroupId() == 0);
    }
}

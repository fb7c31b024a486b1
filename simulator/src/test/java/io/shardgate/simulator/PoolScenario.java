package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.PoolStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.cluster.RandomPlacement;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster with pools, whose groups and routers alternate between two regions. */
abstract class PoolScenario {
    static final String EVEN_REGION = "region-0";
    static final String ODD_REGION = "region-1";

    Scenario scenario;
    SimulatedCluster cluster;

    /** The default pool has the shards 0 and 1. */
    void createCluster(int groupCount, PoolSpecification... pools) {
        PoolSettings settings = new PoolSettings(List.of(pools), List.of());
        scenario = new Scenario(
                1,
                ClusterSettings.createDefault(groupCount, 2, 2 + settings.countInitialShards())
                        .withPools(settings),
                RandomPlacement.REGIONS::assignLocations);
        cluster = scenario.cluster;
    }

    void completeCommand(AdminCommand command) {
        cluster.runCommand(command, AdminResult.Done.class);
    }

    String getFailure(AdminCommand command) {
        return cluster.runCommand(command, AdminResult.Failed.class).reason();
    }

    /** The returned list receives the result. */
    List<AdminResult> startCommand(AdminCommand command, long timeoutSeconds) {
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(command, timeoutSeconds * SECOND, results::add);
        return results;
    }

    List<Integer> listOwners(String poolName) {
        return cluster.fetchStatus().shards().stream()
                .filter(shard -> shard.pool().equals(poolName))
                .map(ShardStatus::groupId)
                .toList();
    }

    List<String> listPoolNames() {
        return cluster.fetchStatus().pools().stream().map(PoolStatus::name).toList();
    }

    void loseMetadata() {
        cluster.getMetadata().restoreContents(Map.of());
    }

    /** Returns the keys of a full scan, or the error that ended it. */
    List<String> scanKeys() {
        List<String> keys = new ArrayList<>();
        String cursor = "0";
        do {
            Reply page = scenario.runCommand("SCAN", cursor, "COUNT", "3");
            if (page.isError()) {
                return List.of(page.getText());
            }
            cursor = page.getElement(0).getText();
            assertThat(Long.parseLong(cursor)).isBetween(0L, (1L << 53) - 1);
            page.getElement(1).getElements().forEach(key -> keys.add(key.getText()));
        } while (!cursor.equals("0"));
        return keys;
    }
}

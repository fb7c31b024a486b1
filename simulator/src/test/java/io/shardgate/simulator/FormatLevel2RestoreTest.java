package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.runtime.Durations;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster at format level 2 stores nothing that prevents its rollback. */
class FormatLevel2RestoreTest extends BackupFixture {
    private static final AdminCommand ADD_POOL = new AdminCommand.AddPool(new PoolSpecification("eu", 1, ""));
    private static final String POOL_KEY = "{@eu:player}:gold";

    FormatLevel2RestoreTest() {
        super(
                ClusterSettings.createDefault(2, 1, 3)
                        .withPools(new PoolSettings(List.of(new PoolSpecification("us", 1, "")), List.of())),
                2);
    }

    @Test
    void restartSkipsNoSequence() {
        cluster.runCommand(ADD_POOL, AdminResult.Done.class);
        runForSeconds(2);
        runCommand("SET", POOL_KEY, "1");

        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(2);
        assertThat(fetchVersion(KEY)).isEqualTo(2);
        assertThat(fetchVersion(POOL_KEY)).isEqualTo(1);
    }

    @Test
    void restoreRaisesTheLevelSoThatANewPoolReusesNoKeyVersion() {
        stopServers();
        copyFilesBack(backup);
        declareRestore();
        startServers();

        cluster.runCommand(ADD_POOL, AdminResult.Done.class);
        runForSeconds(2);

        runCommand("SET", POOL_KEY, "1");
        assertThat(fetchVersion(POOL_KEY)).isGreaterThan(1L << 40);
    }

    @Test
    void restartWithOldMetadataSkipsNoSequence() {
        stopServers();
        cluster.getMetadata().restoreContents(backup.metadata());
        startServers();

        runCommand("SET", KEY, "new");

        assertThat(fetchVersion(KEY)).isEqualTo(3);
    }

    @Test
    void restoreReusesNoKeyVersion() {
        long lostVersion = fetchVersion(KEY);
        stopServers();
        copyFilesBack(backup);
        declareRestore();
        startServers();

        runCommand("SET", KEY, "new");

        assertThat(fetchVersion(KEY)).isNotEqualTo(lostVersion);
    }

    /** Release 0.2.0 kept the level, and advanced the generations to the clock. */
    @Test
    void poolWaitsForTheUpgradeAfterARestoreThatKeptTheLevel() {
        stopServers();
        editMetadata(stored -> List.of(
                stored.groups().getFirst().withPhase(new GroupPhase.Recovering(true)),
                new StoredMetadata.ShardRecord(new ShardRoute(0, 1_800_000_000, 0))));
        startServers();
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(ADD_POOL, 5 * Durations.SECOND, results::add);
        runForSeconds(7);

        assertThat(results).singleElement().asString().contains("run 'cluster upgrade' first");
    }

    private long fetchVersion(String key) {
        return Long.parseLong(runCommand("KEYVERSION", key));
    }
}

package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup has format level 2, which this release raises before it appoints a primary. */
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
    void restartRaisesTheLevelOnlyAsFarAsThePreviousReleaseSupports() {
        cluster.runCommand(ADD_POOL, AdminResult.Done.class);
        runForSeconds(2);
        runCommand("SET", POOL_KEY, "1");

        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(FormatLevels.MIN_RUNNING);
        assertThat(fetchVersion(KEY)).isGreaterThan(1L << 40);
        assertThat(fetchVersion(POOL_KEY)).isGreaterThan(1L << 40);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undeclaredRestoreReusesNoKeyVersion(boolean isRouterRestarted) {
        String lostToken =
                fetchReply("SESSION", "NEW", "GET", KEY).getElement(0).getText();
        long lostVersion = fetchVersion(KEY);
        stopServers();
        copyFilesBack(backup);
        assertThat(StoredMetadata.decodeFormatLevel(backup.metadata().get(MetadataStore.FORMAT_KEY)))
                .isEqualTo(2);
        if (isRouterRestarted) {
            router.killProcess();
            router.startProcess();
        }
        startServers();
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");

        runCommand("SET", KEY, "new");

        assertThat(fetchVersion(KEY)).isGreaterThan(lostVersion);
        assertThat(runCommand("SESSION", lostToken, "GET", KEY)).startsWith("BADTOKEN");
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
    void newPoolReusesNoKeyVersionAfterARestoreThatKeptTheLevel() {
        stopServers();
        editMetadata(stored -> List.of(
                stored.groups().getFirst().withPhase(new GroupPhase.Recovering(true)),
                new StoredMetadata.ShardRecord(new ShardRoute(0, 1_800_000_000, 0))));
        startServers();

        cluster.runCommand(ADD_POOL, AdminResult.Done.class);
        runForSeconds(2);
        runCommand("SET", POOL_KEY, "1");

        assertThat(fetchVersion(POOL_KEY)).isGreaterThan(1L << 40);
    }

    private long fetchVersion(String key) {
        return Long.parseLong(runCommand("KEYVERSION", key));
    }
}

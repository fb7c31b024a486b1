package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.testing.ExpectedFailure;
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
    void poolWaitsForTheUpgradeAfterADeclaredRestore() {
        stopServers();
        restoreFiles(backup);
        declareRestore();
        startServers();
        List<AdminResult> results = new ArrayList<>();
        cluster.getAdmin().sendCommand(ADD_POOL, 5 * Durations.SECOND, results::add);
        runForSeconds(7);
        assertThat(results).singleElement().asString().contains("run 'cluster upgrade' first");

        cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);
        cluster.runCommand(ADD_POOL, AdminResult.Done.class);
        runForSeconds(2);

        runCommand("SET", POOL_KEY, "1");
        assertThat(fetchVersion(POOL_KEY)).isGreaterThan(1L << 40);
    }

    /** This start equals a restart before {@code cluster upgrade}. */
    @Test
    @ExpectedFailure("the key version after an undeclared restore")
    void undeclaredRestoreWithRestartedRoutersReusesNoKeyVersion() {
        long lostVersion = fetchVersion(KEY);
        stopServers();
        restoreFiles(backup);
        router.killProcess();
        router.startProcess();
        startServers();

        runCommand("SET", KEY, "new");

        assertThat(fetchVersion(KEY))
                .as("the key version after an undeclared restore")
                .isNotEqualTo(lostVersion);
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
    void undeclaredRestoreReusesNoKeyVersion() {
        long lostVersion = fetchVersion(KEY);
        stopServers();
        restoreFiles(backup);
        startServers();

        runCommand("SET", KEY, "new");

        assertThat(fetchVersion(KEY))
                .as("the key version after an undeclared restore")
                .isNotEqualTo(lostVersion);
    }

    private long fetchVersion(String key) {
        return Long.parseLong(runCommand("KEYVERSION", key));
    }
}

package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router keeps running through a restore from a backup. No checker is attached, because a restore loses writes. */
class RestoreInPlaceTest {
    /** A key of shard 0, which starts in group 0. */
    private static final String KEY = "b";

    private final SimulationContext context = new SimulationContext(1, null);
    private final SimulatedCluster cluster = new SimulatedCluster(context, ClusterSettings.createDefault(3, 1, 3));
    private final RouterHost router = cluster.getRouters().getFirst();
    private final Map<StorageHost, DiskImage> backupImages = new LinkedHashMap<>();
    private Map<String, byte[]> backupMetadata;

    @BeforeEach
    void takeBackup() {
        cluster.createCluster();
        cluster.waitUntilHealthy();
        runForSeconds(2);
        assertThat(runCommand("SET", KEY, "saved")).isEqualTo("OK");
        stopServers();
        cluster.listStorageHosts()
                .forEach(host -> backupImages.put(host, host.getImage().createCopy()));
        backupMetadata = cluster.getMetadata().copyContents();
        startServers();
        assertThat(runCommand("SET", KEY, "undone")).isEqualTo("OK");
    }

    /** With one restart, the restored group reaches the router's term again, but with another primary. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "3, 0"})
    void routerWritesAfterARestoreThatUndoesSwitchovers(int switchoverCount, int restartCount) {
        for (int index = 0; index < switchoverCount; index++) {
            cluster.runCommand(new AdminCommand.SwitchPrimary(0, ""), AdminResult.Done.class);
            cluster.waitUntilHealthy();
        }
        restoreBackup(() -> {
            for (int index = 0; index < restartCount; index++) {
                stopServers();
                startServers();
            }
        });
        assertRouterServesBackup();
    }

    @Test
    void routerWritesAfterARestoreThatUndoesAMove() {
        moveShard(1);
        restoreBackup(() -> {});
        assertRouterServesBackup();
    }

    @Test
    void routerWritesAfterTheUndoneGenerationWentToAnotherGroup() {
        moveShard(1);
        restoreBackup(() -> moveShard(2));
        assertRouterServesBackup();
    }

    @Test
    void routerIsReadyWithoutCoordinatorsWhileAGroupAnswers() {
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.getGroupHosts(1).forEach(Host::killProcess);
        assertThat(context.scheduler().runUntil(() -> !router.getRouter().canServe(), 20 * Durations.SECOND))
                .isFalse();

        Fault partition = cluster.getNetwork().isolateHosts(List.of(router));
        runForSeconds(3);
        assertThat(router.getRouter().canServe()).isFalse();
        partition.endFault();
        runForSeconds(5);
        assertThat(router.getRouter().canServe()).isTrue();
    }

    /** The router is cut off until {@code laterSteps} have run on the restored cluster. */
    private void restoreBackup(Runnable laterSteps) {
        assertThat(runCommand("GET", KEY)).isEqualTo("undone");
        stopServers();
        assertThat(router.getRouter().canServe()).isFalse();
        Fault partition = cluster.getNetwork().isolateHosts(List.of(router));
        backupImages.forEach(StorageHost::replaceImage);
        cluster.getMetadata().restoreContents(backupMetadata);
        startServers();
        laterSteps.run();
        partition.endFault();
    }

    private void assertRouterServesBackup() {
        assertThat(context.scheduler().runUntil(router.getRouter()::canServe, 5 * Durations.SECOND))
                .isTrue();
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
        assertThat(runCommand("SET", KEY, "new")).isEqualTo("OK");
    }

    private void moveShard(int targetGroupId) {
        cluster.runCommand(new AdminCommand.MoveShard(0, targetGroupId), AdminResult.Move.class);
        cluster.waitUntilHealthy();
        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(targetGroupId);
    }

    private void stopServers() {
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.listStorageHosts().forEach(Host::killProcess);
        runForSeconds(3);
    }

    private void startServers() {
        cluster.getHosts().forEach(Host::startProcess);
        cluster.waitUntilHealthy();
        runForSeconds(2);
    }

    private void runForSeconds(int durationSeconds) {
        context.scheduler().runFor(durationSeconds * Durations.SECOND);
    }

    private String runCommand(String... command) {
        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(router, List.of(command), replies::add);
        context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        return replies.getFirst().getText();
    }
}

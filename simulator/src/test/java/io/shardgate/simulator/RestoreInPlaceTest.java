package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router keeps running through a restore from a backup. */
class RestoreInPlaceTest extends BackupFixture {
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
        copyFilesBack(backup);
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
}

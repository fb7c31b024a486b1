package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens, key versions and watches tell the writes that a forced recovery kept from those that it lost. */
class LostHistoryTest extends RecoveryFixture {

    LostHistoryTest() {
        super(2, 2);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 40000", "true, 0"})
    void transactionThatReadALostWriteFails(boolean isWatchedBeforeTheWrite, int itemBytes) {
        scenario.runCommand("SET", key, "100");
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        RouterConnection connection = new RouterConnection(scenario.router);
        List<List<String>> commands = List.of(List.of("WATCH", key), List.of("SET", key, "1000"));
        (isWatchedBeforeTheWrite ? commands : commands.reversed()).forEach(command -> runCommand(connection, command));
        assertThat(runCommand(connection, List.of("GET", key)).getText()).isEqualTo("1000");

        recoverFrom(survivor, lag);

        assertThat(buyItem(connection, 900, itemBytes).isNull()).isTrue();
        assertThat(readValue(SessionToken.NEW)).isEqualTo("100");
        runCommand(connection, List.of("WATCH", key));
        assertThat(buyItem(connection, 90, itemBytes)).hasToString("[10, OK]");
    }

    @Test
    void tokenOfKeptWriteIsAcceptedAfterTheSurvivorMissedASwitchover() {
        String token = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(60_000);
        survivor.killProcess();
        scenario.runForMillis(2_000);
        scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, ""), AdminResult.Done.class);

        recoverFrom(survivor, () -> {});

        assertThat(readValue(token)).isEqualTo("1");
        assertThat(passesVersionGuard(getSequence(token))).isTrue();
    }

    @Test
    void tokenOfKeptWriteIsAcceptedAfterTheSurvivorMissedHundredsOfTerms() {
        String token = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(100);
        DiskImage oldImage = survivor.getImage().createCopy();
        for (int index = 0; index < 400; index++) {
            scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, ""), AdminResult.Done.class);
            scenario.cluster.waitUntilHealthy();
        }
        scenario.getElectedCoordinator().killProcess();

        recoverFrom(survivor, () -> survivor.replaceImage(oldImage));

        assertThat(readValue(token)).isEqualTo("1");
        assertThat(passesVersionGuard(getSequence(token))).isTrue();
    }

    @Test
    void tokenOfKeptWriteIsAcceptedAfterAnEarlierRebuildOfTheCoordinators() {
        rebuildCoordinators();
        String token = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(100);

        recoverFrom(survivor, survivor::cutPower);

        assertThat(readValue(token)).isEqualTo("1");
        assertThat(passesVersionGuard(getSequence(token))).isTrue();
    }

    /** Without unique sequences, nothing tells this history from that of {@link #tokenAndKeyVersionOfAMissedTermAreRefused}. */
    @Test
    void keptWriteIsReadAndRetriedIfItsRouterIsLostWithTheCoordinatorsAndTwoDisks() {
        String token = recoverAfterLossOfCoordinators(100, scenario.router::killProcess);

        assertThat(readCounter(token).toString()).endsWith(", 1]");
        assertThat(passesVersionGuard(getSequence(token))).isTrue();
        assertThat(readValue(SessionToken.NEW)).isEqualTo("1");
        Reply retry = scenario.runCommand("SESSION", "NEW", "REQID", "increment-0", "INCR", key);
        assertThat(retry.getElement(1).getText()).isEqualTo("1");
        assertThat(readValue(retry.getElement(0).getText())).isEqualTo("1");
        assertThat(passesVersionGuard(
                        Long.parseLong(scenario.runCommand("KEYVERSION", key).getText())))
                .isTrue();
    }

    @Test
    void routerProvesAKeptWriteToRebuiltCoordinators() {
        assertThat(readValue(recoverAfterLossOfCoordinators(100, () -> {}))).isEqualTo("1");
    }

    @Test
    void savedStateProvesAnOlderWriteWithoutTheCoordinatorsAndItsRouter() {
        // The saves that follow the start of a cluster would cover the write too.
        scenario.runForMillis(60_000);

        String token = recoverAfterLossOfCoordinators(13_000, scenario.router::killProcess);

        assertThat(readValue(token)).isEqualTo("1");
    }

    /** Returns the token of the last write, which precedes the faults by {@code delayMillis}. */
    private String recoverAfterLossOfCoordinators(long delayMillis, Runnable routerFault) {
        String token = incrementCounter();
        scenario.runForMillis(delayMillis);
        List<StorageHost> lostHosts = List.of(scenario.getPrimary(0), scenario.getSyncFollower(0));
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        routerFault.run();
        scenario.cluster.getGroupHosts(0).forEach(Host::cutPower);
        lostHosts.forEach(host -> host.replaceImage(new DiskImage()));
        rebuildCoordinators();
        scenario.cluster.getHosts().forEach(Host::startProcess);
        scenario.runForMillis(20_000);

        runRecovery(new AdminCommand.RecoverGroup(0));

        return token;
    }

    @Test
    void tokenOfKeptWriteIsAcceptedIfTheAppointmentsAreLostWithTwoDisks() {
        assertTokenSurvivesLossAfter(100);
    }

    @Test
    void savedStateProvesOlderWritesWithoutTheAppointments() {
        // The saves that follow the start of a cluster would cover the write too.
        scenario.runForMillis(60_000);
        assertTokenSurvivesLossAfter(13_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedStateOrRelearnedAppointmentProvesAWriteWithoutItsRouter(boolean isStateSaved) {
        rebuildCoordinators();
        scenario.runForMillis(60_000);
        String token = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(isStateSaved ? 13_000 : 100);
        scenario.router.killProcess();
        scenario.router.startProcess();

        recoverFrom(survivor, () -> {
            survivor.cutPower();
            if (isStateSaved) {
                deleteAppointments();
            }
        });

        assertThat(readValue(token)).isEqualTo("1");
    }

    private void assertTokenSurvivesLossAfter(long delayMillis) {
        String token = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(delayMillis);

        recoverFrom(survivor, () -> {
            survivor.cutPower();
            deleteAppointments();
        });

        assertThat(readCounter(token).toString())
                .as("the reply to the token of a kept write")
                .doesNotContain("BADTOKEN");
    }

    /** The next term replaces the survivor's uncommitted write, and at level 3 gives its sequence to another one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenAndKeyVersionOfAMissedTermAreRefused(boolean areAppointmentsLost) {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getPrimary(0);
        RouterHost isolatedRouter = scenario.cluster.getRouters().getLast();
        Set<Host> isolatedHosts = Set.of(survivor, isolatedRouter);
        // Unlike a cut link, this always delivers the fence of the next term when it ends.
        Fault partition = scenario.network.holdMessages(
                envelope -> isolatedHosts.contains(envelope.sender()) != isolatedHosts.contains(envelope.receiver()));
        RouterConnection.sendSingleCommand(isolatedRouter, List.of("INCRBY", key, "100"), _ -> {});
        scenario.awaitFailover(survivor);
        scenario.runForMillis(3_000);
        String lostToken = incrementCounter();
        assertThat(getSequence(lostToken)).isGreaterThan(getSequence(keptToken) + 1);
        if (areAppointmentsLost) {
            deleteAppointments();
        }

        recoverFrom(survivor, () -> {
            if (areAppointmentsLost) {
                scenario.checkers.shards().forgetRows(0, getSequence(lostToken));
            }
            partition.endFault();
        });

        // Without the appointments, the recovery cannot know that the survivor's last write never committed.
        String expectedValue = areAppointmentsLost ? "101" : "1";
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
            assertThat(readValue(keptToken)).isEqualTo(expectedValue);
            assertThat(readValue(readCounter(keptToken).getElement(0).getText()))
                    .isEqualTo(expectedValue);
            assertThat(passesVersionGuard(getSequence(lostToken))).isFalse();
            assertThat(passesVersionGuard(Long.parseLong(
                            scenario.runCommand("KEYVERSION", key).getText())))
                    .isTrue();
            scenario.cluster.getGroupHosts(0).forEach(Host::cutPower);
            scenario.checkRecovery();
        }
    }

    @Test
    void recoveryFromADiskOlderThanEarlierRecoveriesReusesNoSequence() {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(100);
        DiskImage oldImage = survivor.getImage().createCopy();
        for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
            recoverFrom(survivor, survivor::killProcess);
            scenario.cluster.waitUntilHealthy();
        }
        String lostToken = incrementCounter();

        recoverFrom(survivor, () -> {
            survivor.replaceImage(oldImage);
            scenario.cluster.getCoordinators().forEach(Host::killProcess);
            scenario.cluster.getCoordinators().forEach(Host::startProcess);
        });

        assertThat(readValue(keptToken)).isEqualTo("1");
        assertThat(getSequence(incrementCounter())).isGreaterThan(getSequence(lostToken));
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
    }

    private Reply buyItem(RouterConnection connection, int price, int itemBytes) {
        runCommand(connection, List.of("MULTI"));
        runCommand(connection, List.of("DECRBY", key, Integer.toString(price)));
        runCommand(connection, List.of("SET", key + ":item", "x".repeat(itemBytes)));
        return runCommand(connection, List.of("EXEC"));
    }

    private Reply runCommand(RouterConnection connection, List<String> command) {
        return scenario.awaitResult(callback -> connection.sendCommand(command, callback));
    }

    private boolean passesVersionGuard(long version) {
        return scenario.runCommand("TXN", "3", "REQUIREVERSION", key, Long.toString(version), "2", "GET", key)
                .getElement(0)
                .getText()
                .equals("1");
    }
}

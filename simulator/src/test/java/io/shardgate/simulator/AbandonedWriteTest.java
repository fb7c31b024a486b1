package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plain write that has waited through a stall runs only if its client is still connected. */
class AbandonedWriteTest {
    private static final String LARGE_VALUE = "x".repeat(40_000);

    private final Scenario scenario = new Scenario(1, 1);
    private final RouterHost firstRouter = scenario.cluster.getRouters().getLast();
    private final RouterConnection connection = new RouterConnection(firstRouter);
    private final List<Reply> replies = new ArrayList<>();

    @BeforeEach
    void writeInitialValue() {
        connection.sendCommand(List.of("HSET", "inventory", "sword", "0"), replies::add);
        scenario.awaitFirst(replies);
        replies.clear();
    }

    /** The longest pause of the primary causes a failover, after which the router would resend the write. */
    @ParameterizedTest
    @CsvSource({"router, 600", "router, 5000", "primary, 600", "primary, 5000"})
    void dropsTheWriteOfAClosedConnection(String role, long pauseMillis) {
        Host host = getHost(role);
        host.setPaused(true);
        sendWrite();
        scenario.runForMillis(200);
        connection.closeConnection();
        scenario.runForMillis(pauseMillis - 200);
        host.setPaused(false);
        assertThat(readSettledValue()).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource({"router, 600", "primary, 600"})
    void runsTheWriteOfAWaitingClient(String role, long pauseMillis) {
        Host host = getHost(role);
        host.setPaused(true);
        sendWrite();
        scenario.runForMillis(pauseMillis);
        host.setPaused(false);
        assertThat(readSettledValue()).isEqualTo("1");
        assertThat(replies).map(Reply::getText).containsExactly("0");
    }

    @Test
    void runsAWriteBeforeACloseLongAfterAStall() {
        firstRouter.setPaused(true);
        scenario.runForMillis(600);
        firstRouter.setPaused(false);
        scenario.runForMillis(600);
        sendWrite();
        connection.closeConnection();
        assertThat(readSettledValue()).isEqualTo("1");
    }

    @Test
    void dropsAHeldWriteWhoseClientClosedWhileTheRouterWasPaused() {
        Fault appointmentHold = scenario.network.holdMessages(Scenario.hasType(Appoint.class));
        scenario.getPrimary(0).killProcess();
        scenario.runForMillis(2);
        sendWrite();
        scenario.runForMillis(2);
        firstRouter.setPaused(true);
        appointmentHold.endFault();
        scenario.runForMillis(600);
        connection.closeConnection();
        scenario.runForMillis(100);
        firstRouter.setPaused(false);
        assertThat(readSettledValue()).isEqualTo("0");
    }

    @Test
    void dropsAWriteBehindAReadThatWaitedForAPausedPrimary() {
        scenario.getPrimary(0).setPaused(true);
        connection.sendCommand(List.of("HLEN", "inventory"), replies::add);
        sendWrite();
        scenario.runForMillis(200);
        connection.closeConnection();
        assertThat(readSettledValue()).isEqualTo("0");
    }

    @Test
    void dropsAWriteBehindAWriteThatWaitedForAPausedPrimary() {
        scenario.getPrimary(0).setPaused(true);
        connection.sendCommand(
                List.of("SESSION", "NEW", "REQID", "order-1", "HSET", "inventory", "shield", "1"), replies::add);
        sendWrite();
        scenario.runForMillis(600);
        connection.closeConnection();
        assertThat(readSettledValue()).isEqualTo("0");
        assertThat(scenario.runCommand("HGET", "inventory", "shield").getText()).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void runsAWriteThatWasDelayedBetweenRouterAndNodeOnlyForAConnectedClient(boolean isClosed, String expectedValue) {
        Fault delay = scenario.network.holdMessages(Scenario.hasType(DataRequest.class));
        sendWrite();
        scenario.runForMillis(600);
        if (isClosed) {
            connection.closeConnection();
        }
        scenario.runForMillis(50);
        delay.endFault();
        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    @Test
    void dropsALargeWriteThatWaitedOnThePrimaryWhileNothingCommitted() {
        Fault commitDelay = startWriteBehindUncommittedWrites();
        scenario.runForMillis(500);
        connection.closeConnection();
        scenario.runForMillis(20);
        commitDelay.endFault();
        assertThat(readSettledValue()).isEqualTo("0");
    }

    /** The router is paused, so the primary does not learn of the close, and only the write's idle time shows the stall. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void runsAWriteThatWaitedOnThePrimaryWhileItsRouterWasPausedOnlyForAConnectedClient(
            boolean isClosed, String expectedValue) {
        Fault commitDelay = startWriteBehindUncommittedWrites();
        scenario.runForMillis(100);
        firstRouter.setPaused(true);
        if (isClosed) {
            connection.closeConnection();
        }
        scenario.runForMillis(420);
        commitDelay.endFault();
        scenario.runForMillis(200);
        firstRouter.setPaused(false);
        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    /** The wait on the primary is shorter than a stall, and the second pause keeps the router from reporting the close. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void runsAWriteThatWaitedOnItsRouterAndThenOnThePrimaryOnlyForAConnectedClient(
            boolean isClosed, String expectedValue) {
        firstRouter.setPaused(true);
        sendLargeWrite();
        scenario.runForMillis(600);
        Fault commitDelay = startUncommittedWrites(scenario.router);
        firstRouter.setPaused(false);
        scenario.runUntilSent(Scenario.hasType(DataRequest.class).and(Scenario.hasSender(firstRouter)));
        firstRouter.setPaused(true);
        if (isClosed) {
            connection.closeConnection();
        }
        scenario.runForMillis(200);
        commitDelay.endFault();
        scenario.runForMillis(400);
        firstRouter.setPaused(false);
        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    @ParameterizedTest
    @CsvSource({"300, true, 1", "700, true, 0", "700, false, 1"})
    void dropsAWriteWithASlowExecutionOnlyAfterAStallAndAClose(
            long waitMillis, boolean isClosed, String expectedValue) {
        Fault stall = startSlowWrite();
        scenario.runForMillis(waitMillis);

        if (isClosed) {
            connection.closeConnection();
        }
        scenario.runForMillis(50);
        stall.endFault();

        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    /** The primary does not learn of the close, and the newer write runs between two chunks of the older one. */
    @Test
    void keepsAValueThatOvertookASlowWriteOfAClosedConnection() {
        Fault stall = startSlowWrite();
        scenario.runForMillis(700);
        firstRouter.setPaused(true);
        connection.closeConnection();

        RouterConnection.sendSingleCommand(scenario.router, List.of("HSET", "inventory", "sword", "2"), replies::add);
        scenario.runForMillis(100);
        stall.endFault();
        scenario.runForMillis(200);
        firstRouter.setPaused(false);

        assertThat(replies).map(Reply::getText).containsExactly("0");
        assertThat(readSettledValue()).isEqualTo("2");
    }

    @Test
    void runsAWriteBeforeACloseShortlyAfterAPauseOfThePrimary() {
        Host primary = scenario.getPrimary(0);
        primary.setPaused(true);
        scenario.runForMillis(500);
        primary.setPaused(false);
        scenario.runForMillis(40);
        sendWrite();
        connection.closeConnection();
        assertThat(readSettledValue()).isEqualTo("1");
    }

    @Test
    void dropsAWriteOnAStorageLinkThatStaysSlow() {
        delayStorageLinks(10);
        sendWrite();
        scenario.runForMillis(550);
        connection.closeConnection();
        assertThat(readSettledValue()).as("the value after the close").isEqualTo("0");
    }

    /** No round trip has preceded the write on this connection. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void dropsTheFirstWriteOfARestartedRouterOnlyOnASlowLink(boolean isSlow, String expectedValue) {
        firstRouter.killProcess();
        firstRouter.startProcess();
        scenario.runForMillis(2_000);
        if (isSlow) {
            delayStorageLinks(0);
        }
        RouterConnection newConnection = new RouterConnection(firstRouter);
        newConnection.sendCommand(List.of("HSET", "inventory", "sword", "1"), replies::add);
        newConnection.closeConnection();
        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    /** The close follows the router's second send, and the link has been slow for a minute. */
    @Test
    void keepsAValueThatIsWrittenDuringTheSecondTransitOnASlowLink() {
        delayStorageLinks(600);
        sendWrite();
        scenario.runForMillis(900);
        connection.closeConnection();
        assertThat(scenario.runCommand("HSET", "inventory", "sword", "2").isError())
                .isFalse();
        assertThat(readSettledValue()).isEqualTo("2");
    }

    @Test
    void runsTheWriteOfAWaitingClientOnASlowLink() {
        delayStorageLinks(10);
        sendWrite();
        scenario.runForMillis(900);
        scenario.runCommand("SET", "{inventory}:other", "1");
        assertThat(readSettledValue()).isEqualTo("1");
        assertThat(replies).map(Reply::getText).containsExactly("0");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void dropsTheFirstWriteToANewPrimaryOnlyOnASlowLink(boolean isSlow, String expectedValue) {
        scenario.getPrimary(0).killProcess();
        scenario.runForMillis(5_000);
        if (isSlow) {
            delayStorageLinks(0);
        }
        sendWrite();
        connection.closeConnection();
        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    /** A second round trip for the first write would last as long as a stall. */
    @Test
    void runsAClosedPipelineOnADistantNewPrimary() {
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(firstRouter) || receiver.equals(firstRouter),
                TimeUnit.MILLISECONDS.toNanos(130));
        scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, ""), AdminResult.Done.class);
        scenario.runForMillis(5_000);
        sendWrite();
        connection.sendCommand(List.of("HSET", "inventory", "sword", "2"), replies::add);
        connection.closeConnection();
        assertThat(readSettledValue()).isEqualTo("2");
    }

    /** The write is too young for every other check, so only the gap between the node's ticks shows the stall. */
    @Test
    void dropsAWriteThatWasSentNearTheEndOfAPauseOfThePrimary() {
        Host primary = scenario.getPrimary(0);
        primary.setPaused(true);
        scenario.runForMillis(400);
        sendWrite();
        connection.closeConnection();
        scenario.runForMillis(200);
        primary.setPaused(false);
        assertThat(readSettledValue()).isEqualTo("0");
    }

    /** The columns are: writes in the pause before the closed connection's, those writes, newer ones, and the resulting fields. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PING | HSET inventory sword 1 | HSET inventory shield 2 | 1 2
            HSET inventory sword 2 | HSET inventory sword 1 | PING | 1 0
            PING | HSET inventory sword 1 shield 1 | HSET inventory sword 2 | 1 1
            HDEL inventory sword | HSET inventory sword 1 | HDEL inventory sword | 1 0
            PING | HSET inventory sword 1 | TXN 3 REQUIREVERSION inventory 999999 4 HSET inventory sword 2 | 1 0
            PING | HSET inventory sword 1 | WATCH inventory,MULTI,HSET inventory sword 2,EXEC | 1 0
            PING | HSET inventory sword 1,HSET inventory shield 1 | HDEL inventory shield | 1 1
            PING | HSET inventory sword 1 | TXN 4 HSET inventory sword 2 2 GET inventory | 1 0
            PING | HSETNX inventory sword 1,HDEL inventory sword | HDEL inventory sword | - 0
            PING | HSET inventory sword 1,HSET inventory sword 3 | PING | 3 0
            """)
    void runsClosedWritesBesideOtherWritesAfterAShortPause(
            String olderWrites, String closedWrites, String newerWrites, String expectedFields) {
        assertThat(runInShortPause(olderWrites, closedWrites, newerWrites)).isEqualTo(expectedFields);
    }

    /** The extent of the limit: after a pause that is no stall, the input equals that of a client which closes without waiting. */
    @ParameterizedTest
    @CsvSource({"100, 1", "500, 2"})
    void closedWriteReplacesANewerValueOnlyAfterAShortPause(long pauseMillis, String expectedValue) {
        firstRouter.setPaused(true);
        sendWrite();
        connection.closeConnection();
        scenario.runForMillis(pauseMillis);
        assertThat(scenario.runCommand("HSET", "inventory", "sword", "2").isError())
                .isFalse();
        firstRouter.setPaused(false);
        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    /** A stock client resends a whole pipeline that the stop of its router has cut. */
    @ParameterizedTest
    @CsvSource({"'', 1", "'SESSION NEW REQID save-1 ', 2"})
    void resentWriteReplacesANewerValueOnlyWithoutARequestId(String prefix, String expectedValue) {
        String[] write = (prefix + "HSET inventory sword 1").split(" ");
        connection.sendCommand(List.of(write), replies::add);
        scenario.awaitFirst(replies);
        firstRouter.killProcess();
        scenario.runCommand("HSET", "inventory", "sword", "2");

        assertThat(scenario.runCommand(write).isError()).isFalse();

        assertThat(readSettledValue()).isEqualTo(expectedValue);
    }

    /** Delays the router's messages to the storage nodes, and then sends {@code writeCount} other writes, 100 ms apart. */
    private void delayStorageLinks(int writeCount) {
        scenario.network.delayLinks(
                (sender, receiver) -> sender.equals(firstRouter)
                        && scenario.cluster.listStorageHosts().contains(receiver),
                TimeUnit.MILLISECONDS.toNanos(700));
        for (int index = 0; index < writeCount; index++) {
            RouterConnection.sendSingleCommand(firstRouter, List.of("SET", "other", "1"), _ -> {});
            scenario.runForMillis(100);
        }
    }

    private String runInShortPause(String olderWrites, String closedWrites, String newerWrites) {
        scenario.runCommand("HSET", "inventory", "shield", "0");
        RouterConnection otherConnection = new RouterConnection(scenario.router);
        firstRouter.setPaused(true);
        sendPipeline(otherConnection, olderWrites);
        sendPipeline(connection, closedWrites);
        connection.closeConnection();
        sendPipeline(otherConnection, newerWrites);
        firstRouter.setPaused(false);
        scenario.runForMillis(2_000);
        return readField("sword") + " " + readField("shield");
    }

    private void sendPipeline(RouterConnection client, String commands) {
        for (String command : commands.split(",", -1)) {
            client.sendCommand(List.of(command.split(" ", -1)), _ -> {});
        }
        scenario.runForMillis(60);
    }

    private String readField(String field) {
        boolean isPresent =
                scenario.runCommand("HEXISTS", "inventory", field).getText().equals("1");
        return isPresent ? scenario.runCommand("HGET", "inventory", field).getText() : "-";
    }

    private Host getHost(String role) {
        return role.equals("router") ? firstRouter : scenario.getPrimary(0);
    }

    private Fault startSlowWrite() {
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        connection.sendCommand(List.of("HSET", "inventory", "sword", "1", "log", "x".repeat(600_000)), replies::add);
        return stall;
    }

    private Fault startWriteBehindUncommittedWrites() {
        Fault commitDelay = startUncommittedWrites(firstRouter);
        sendLargeWrite();
        return commitDelay;
    }

    /** Until the returned fault ends, the primary begins no further large write. */
    private Fault startUncommittedWrites(RouterHost router) {
        Fault commitDelay = scenario.network.holdMessages(Scenario.hasType(Ack.class));
        for (int index = 0; index < 70; index++) {
            RouterConnection.sendSingleCommand(router, List.of("SET", "save-" + index, LARGE_VALUE), _ -> {});
        }
        scenario.runForMillis(10);
        return commitDelay;
    }

    private void sendLargeWrite() {
        connection.sendCommand(List.of("HSET", "inventory", "sword", "1", "log", LARGE_VALUE), replies::add);
    }

    private void sendWrite() {
        connection.sendCommand(List.of("HSET", "inventory", "sword", "1"), replies::add);
    }

    private String readSettledValue() {
        scenario.runForMillis(2_000);
        return scenario.runCommand("HGET", "inventory", "sword").getText();
    }
}

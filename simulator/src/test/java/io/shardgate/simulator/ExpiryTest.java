package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.protocol.RespValues;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Scenario scenario = new Scenario(2, 2);
    private final String key = scenario.player.getProfileKey() + ":lease";

    @Test
    void readOfAnExpiredKeyWaitsForTheCommitOfItsDeletion() {
        scenario.runCommand("SET", key, "owner", "PX", "50");
        StorageHost primary = scenario.getPrimary(0);
        Fault commitDelay = scenario.network.holdMessages(Scenario.hasType(Ack.class));
        scenario.runForMillis(60);

        List<Message> followerAnswers = probeKey(scenario.getSyncFollower(0));
        List<Message> primaryAnswers = probeKey(primary);
        scenario.runForMillis(50);

        assertThat(((DataRefusal) followerAnswers.getFirst()).reason()).isEqualTo(RefusalReason.NEEDS_GROUP_TIME);
        assertThat(primaryAnswers).isEmpty();
        commitDelay.endFault();
        assertThat(((DataReply) scenario.awaitFirst(primaryAnswers)).reply()).isEqualTo(RespValues.NULL);
    }

    @Test
    void sweepDeletesUnreadKeysInBatchesAfterAMoveAndAFailover() {
        createKeys(1_000, 20_000);
        scenario.runCommand("PERSIST", key + 7);
        scenario.completeMove(0, 1);
        StorageHost primary = scenario.getPrimary(1);
        primary.killProcess();
        scenario.awaitFailover(primary);
        assertThat(listStoredKeys()).hasSize(1_000);
        scenario.submitDeposit();
        long firstSequence = scenario.getTokenSequence();

        scenario.runForMillis(22_000);

        assertThat(listStoredKeys()).containsExactly(key + 7);
        scenario.submitDeposit();
        assertThat(scenario.getTokenSequence() - firstSequence).isLessThan(20);
        scenario.checkRecovery();
    }

    @Test
    void sweepKeepsTheKeysThatAreRewrittenDuringABatch() {
        List<Reply> replies = new ArrayList<>();
        int keyCount = 6_000;
        createKeys(keyCount, 1);
        for (int index = 0; index < keyCount; index++) {
            List<String> command = List.of("SET", key + index, "permanent");
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            index * 250_000L,
                            () -> RouterConnection.sendSingleCommand(scenario.router, command, replies::add));
        }
        scenario.runUntil(() -> replies.size() == keyCount);
        scenario.runForMillis(2_000);

        assertThat(replies).noneMatch(Reply::isError);
        assertThat(listStoredKeys().size()).isEqualTo(keyCount);
    }

    /** Hosts 0 to 2 are the members, and host 3 is the router. */
    @ParameterizedTest
    @CsvSource({"0,31", "1,31", "2,31", "3,31", "0,-31", "1,-31", "2,-31", "3,-31"})
    void oneWrongClockNeitherShortensNorExtendsALease(int hostIndex, int offsetDays) {
        scenario.runCommand("SET", key + "Old", "owner", "EX", "3600");
        restartWithOffset(
                hostIndex == 3
                        ? scenario.router
                        : scenario.cluster.getGroupHosts(0).get(hostIndex),
                offsetDays * DAY_MILLIS);

        for (int switchoverCount = 0; switchoverCount < 3; switchoverCount++) {
            scenario.runCommand("SET", key, "owner", "PX", "3000");
            scenario.runForMillis(2_500);
            assertThat(Long.parseLong(scenario.runCommand("PTTL", key).getText()))
                    .isBetween(400L, 500L);
            assertThat(scenario.runCommand("SET", key, "other", "NX").isNull()).isTrue();
            assertThat(scenario.runCommand("GET", key).getText()).isEqualTo("owner");
            scenario.runForMillis(2_000);
            assertThat(listStoredKeys()).containsExactly(key + "Old");
            StorageHost primary = scenario.getPrimary(0);
            primary.killProcess();
            scenario.awaitFailover(primary);
            primary.startProcess();
            scenario.cluster.waitUntilHealthy();
        }
    }

    @Test
    void primaryThatIsAheadDeletesNoKeyWhileItsFollowersAreDown() {
        scenario.runCommand("SET", key, "owner", "EX", "3600");
        scenario.getPrimary(0).setClockOffsetMillis(DAY_MILLIS);
        scenario.runForMillis(ProcessClock.DEFAULT_CONFIRMATION_MILLIS + 5_000);
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));
        for (StorageHost follower : followers) {
            follower.killProcess();
            scenario.runForMillis(4_000);
            scenario.runCall("second-owner-" + follower.getNodeId(), "SET", key, "other", "NX");
        }

        scenario.checkRecovery();

        assertThat(scenario.runCommand("GET", key).getText()).isEqualTo("owner");
    }

    @Test
    void leaseThatStartsWhileOneOfTwoClocksIsBehindOutlastsTheReturnOfTheThird() {
        StorageHost lateHost = scenario.getAsyncFollower(0);
        StorageHost stoppedHost = scenario.getSyncFollower(0);
        restartWithOffset(lateHost, -DAY_MILLIS);
        stoppedHost.killProcess();
        scenario.runForMillis(5_000);
        scenario.runCommand("SET", key, "owner", "EX", "3600");

        scenario.checkRecovery();

        assertThat(Long.parseLong(scenario.runCommand("TTL", key).getText())).isBetween(3_500L, 3_600L);
    }

    private void createKeys(int keyCount, int lifetimeMillis) {
        String steps = IntStream.range(0, keyCount)
                .mapToObj(index -> " 5 SET " + key + index + " value PX " + lifetimeMillis)
                .collect(Collectors.joining());
        assertThat(scenario.runCommand(("TXN" + steps).split(" ")).getElement(0).getText())
                .isEqualTo("1");
    }

    private List<String> listStoredKeys() {
        return scenario
                .runCommand("SCAN", "0", "COUNT", "10000", "MATCH", key + "*")
                .getElement(1)
                .getElements()
                .stream()
                .map(Reply::getText)
                .toList();
    }

    private List<Message> probeKey(StorageHost host) {
        byte[][] arguments = {"GET".getBytes(UTF_8), key.getBytes(UTF_8)};
        return scenario.sendProbe(
                host,
                new DataRequest(
                        1,
                        scenario.router.getRouter().getClusterId(),
                        0,
                        1,
                        host.getStatus().term(),
                        0,
                        false,
                        null,
                        arguments));
    }

    private void restartWithOffset(Host host, long offsetMillis) {
        host.setClockOffsetMillis(offsetMillis);
        host.killProcess();
        host.startProcess();
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();
    }
}

package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.Slots;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /** The clock readings that wait in the connections during the pause are older than the deadline. */
    @ParameterizedTest
    @CsvSource({"0,0", "0,300", "300,0", "0,1000", "1000,0"})
    void readThatWaitsThroughAPauseOfTheGroupReturnsNoExpiredKey(int primaryDelayMillis, int followerDelayMillis) {
        StorageHost primary = scenario.getPrimary(0);
        String token = scenario.runCommand("SESSION", "NEW", "REQID", "lease", "SET", key, "owner", "PX", "5")
                .getElement(0)
                .getText();
        primary.setPaused(true);
        scenario.runForMillis(2);
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        members.forEach(member -> member.setPaused(true));
        scenario.runForMillis(2_100);
        List<List<Message>> probes = members.stream().map(this::probeKey).toList();
        List<Reply> replies = scenario.startPipeline("SESSION " + token + " GET " + key);
        scenario.runForMillis(19_000);

        for (int elapsedMillis = 0; elapsedMillis <= 1_000; elapsedMillis += 100) {
            for (StorageHost member : members) {
                if (elapsedMillis == (member.equals(primary) ? primaryDelayMillis : followerDelayMillis)) {
                    member.setPaused(false);
                }
            }
            scenario.runForMillis(100);
        }

        assertThat(probes.stream().flatMap(List::stream))
                .hasSize(3)
                .allMatch(answer ->
                        !(answer instanceof DataReply reply) || Arrays.equals(reply.reply(), RespValues.NULL));
        assertThat(scenario.awaitFirst(replies).toString()).doesNotContain("owner");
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
    void sweepContinuesDuringAMove() {
        createKeys(200, 2_000);
        Fault exportDelay = scenario.network.holdMessages(
                envelope -> scenario.cluster.getGroupHosts(0).contains(envelope.sender())
                        && scenario.cluster.getGroupHosts(1).contains(envelope.receiver()));
        long moveId = scenario.startMove(0, 1);

        scenario.runForMillis(4_000);

        assertThat(scenario.runMoveCommand(new AdminCommand.GetMove(moveId)).hasEnded())
                .isFalse();
        assertThat(listStoredKeys()).isEmpty();
        exportDelay.endFault();
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        assertThat(listStoredKeys()).isEmpty();
        scenario.checkRecovery();
    }

    @Test
    void readOfManyKeysEndsWhileTheyKeepExpiring() {
        int keyCount = 2_000;
        List<String> keys =
                IntStream.range(0, keyCount).mapToObj(index -> key + index).toList();
        String steps = IntStream.range(0, keyCount)
                .mapToObj(index -> " 5 SET " + keys.get(index) + " value PX " + (1 + index / 2))
                .collect(Collectors.joining());
        scenario.runCommand(("TXN" + steps).split(" "));
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        scenario.network.delayLinks(
                (sender, receiver) -> members.contains(sender) && members.contains(receiver),
                2 * Durations.MILLISECOND);
        scenario.runForMillis(10);

        Reply reply = scenario.awaitFirst(scenario.startPipeline("EXISTS " + String.join(" ", keys)));

        assertThat(Integer.parseInt(reply.getText())).isBetween(keyCount * 3 / 4, keyCount - 20);
    }

    @Test
    void fullGroupDeletesExpiredKeysWithinAPartOfItsReserve() {
        createKeys(1_000, 60_000);
        long freeBytes = FullVolumes.fillUntilDeletionsAreRefused(scenario, key);
        // The members do not regain the space that they had, so the allowance is not renewed.
        FullVolumes.keepFreeBytes(scenario, freeBytes - 15_000, 70_000);
        assertThat(scenario.runCommand("DEL", key + 0).getText()).startsWith("NOSPACE");

        List<String> unsweptKeys = listStoredKeys();
        assertThat(unsweptKeys).hasSizeBetween(500, 999);
        assertThat(scenario.runCommand("GET", unsweptKeys.getFirst()).isNull()).isTrue();
        assertThat(scenario.runCommand(("EXISTS " + String.join(" ", unsweptKeys)).split(" "))
                        .getText())
                .startsWith("NOSPACE");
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

    @ParameterizedTest
    @CsvSource({"-1,true", "1,false"})
    void wrongClockOfAFollowerAndARouterTogetherDoesNotShiftADeadline(int offsetDays, boolean isOtherFollowerDown) {
        StorageHost otherFollower = scenario.getSyncFollower(0);
        restartWithOffset(scenario.getAsyncFollower(0), offsetDays * DAY_MILLIS);
        restartWithOffset(scenario.router, offsetDays * DAY_MILLIS);
        if (isOtherFollowerDown) {
            otherFollower.killProcess();
            scenario.runForMillis(5_000);
        }
        scenario.runCommand("SET", key, "owner", "EX", "3600");

        otherFollower.startProcess();
        scenario.runForMillis(5_000);

        assertThat(Long.parseLong(scenario.runCommand("PEXPIRETIME", key).getText())
                        - scenario.getPrimary(0).getWallClockMillis())
                .isBetween(3_500_000L, 3_600_000L);
    }

    @Test
    void writeThatArrivesWhileBothFollowersAreSilentDoesNotSeeAnExpiredKey() {
        scenario.runCommand("HSET", key, "old", "1");
        scenario.runCommand("PEXPIRE", key, "4000");
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));
        followers.forEach(follower -> follower.setPaused(true));
        scenario.runForMillis(5_000);

        List<Reply> replies = scenario.startPipeline("HSET " + key + " new 1");
        scenario.runForMillis(100);
        followers.forEach(follower -> follower.setPaused(false));

        assertThat(scenario.awaitFirst(replies)).hasToString("1");
        assertThat(scenario.runCommand("HKEYS", key)).hasToString("[new]");
    }

    @Test
    void restoredClusterKeepsAndSweepsDeadlines() throws IOException {
        String deadline = Long.toString(scenario.router.getWallClockMillis() + 60_000);
        scenario.runCommand("SET", key + "Checkpointed", "value", "PXAT", deadline);
        ArchiveFixture backup = new ArchiveFixture(scenario);
        scenario.runCommand("SET", key, "value", "PXAT", deadline);
        backup.waitForRestorePoint();
        Scenario target = new Scenario(2, ClusterSettings.createDefault(1, 2, 1));
        target.cluster
                .getArchive()
                .getObjects()
                .putAll(scenario.cluster.getArchive().getObjects());
        RestoreSource source = new RestoreSource(
                SimulatedArchive.URL,
                backup.archive.clusterId(),
                backup.archive.listPoints().getLast().formatName());

        target.cluster.runCommand(
                new AdminCommand.RestoreArchive(source, List.of(), List.of()), AdminResult.Done.class);
        ConvergenceChecker.waitUntilConverged(target.cluster);
        // A router closes its connections when it adopts the new cluster ID.
        target.retryUntilSuccess(
                callback -> RouterConnection.sendSingleCommand(target.router, List.of("TYPE", key), callback));

        assertThat(target.runCommand("PEXPIRETIME", key).getText()).isEqualTo(deadline);
        assertThat(target.runCommand("DBSIZE").getText()).isEqualTo("2");
        target.runForMillis(65_000);
        assertThat(target.runCommand("DBSIZE").getText()).isEqualTo("0");
    }

    @Test
    void erasureRemovesEveryEarlierReplyOfConcurrentWrites() {
        String hashTag = new String(Slots.getHashTag(key.getBytes(UTF_8)), UTF_8);
        for (int round = 0; round < 30; round++) {
            scenario.runCommand("SET", key, "secret");
            List<List<String>> commands = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                String requestId = new String(
                        RequestIds.generateUuidV7(scenario.router.getWallClockMillis(), scenario.context.random()),
                        UTF_8);
                commands.add(List.of(
                        "SESSION", "NEW", "REQID", (index % 2 == 0 ? "" : "receipt:") + requestId, "GETEX", key));
            }
            List<Reply> replies = new ArrayList<>();
            Stream.concat(commands.stream(), Stream.of(List.of("ERASETAG", hashTag)))
                    .forEach(command -> scenario.context
                            .scheduler()
                            .scheduleAction(
                                    scenario.context.random().nextLong(1_000_000),
                                    () -> RouterConnection.sendSingleCommand(scenario.router, command, replies::add)));
            scenario.runUntil(() -> replies.size() == commands.size() + 1);

            assertThat(replies).noneMatch(Reply::isError);
            commands.forEach(command -> assertThat(
                            scenario.runCommand(command.toArray(String[]::new)).toString())
                    .doesNotContain("secret"));
        }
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

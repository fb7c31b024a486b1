package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and operators see across splits. */
class SplitTest extends SplitFixture {
    @Test
    void requestIdsAndKeyVersionsOutlastRepeatedSplits() {
        String[] write = {"SESSION", "NEW", "REQID", "purchase", "INCR", UPPER_KEY};
        scenario.runCommand(write);
        Reply version = scenario.runCommand("KEYVERSION", UPPER_KEY);
        scenario.completeSplit(0);
        scenario.completeMove(UPPER_ID, 1);
        scenario.completeSplit(UPPER_ID);
        scenario.runForMillis(5_000);

        assertThat(scenario.runCommand(write).getElement(1).getText()).isEqualTo("1");
        assertThat(scenario.runCommand("KEYVERSION", UPPER_KEY)).isEqualTo(version);
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(strings = {"MGET", "EXISTS", "SCAN"})
    void staleRouterPlansAReadOfSeveralSlotsAgain(String commandName) {
        scenario.router.getRouter().setIgnoringMapUpdates(true);
        scenario.completeSplit(0);
        for (String writtenKey : List.of(LOWER_KEY, UPPER_KEY)) {
            scenario.<Reply>awaitResult(callback -> RouterConnection.sendSingleCommand(
                    scenario.cluster.getRouters().getLast(), List.of("SET", writtenKey, writtenKey), callback));
        }

        switch (commandName) {
            case "MGET" ->
                assertThat(scenario.runCommand("MGET", UPPER_KEY, LOWER_KEY)).hasToString("[{a}, {b}]");
            case "EXISTS" ->
                assertThat(scenario.runCommand("EXISTS", UPPER_KEY, LOWER_KEY)).hasToString("2");
            default -> {
                Reply page = scenario.runCommand("SCAN", "0");
                assertThat(page.getElement(1)).hasToString("[{b}]");
                assertThat(scenario.runCommand("SCAN", page.getElement(0).getText()))
                        .hasToString("[0, [{a}]]");
            }
        }
    }

    @Test
    void followerBeforeTheSplitDoesNotAnswerAChildsTokenFromAStaleRouter() {
        RouterHost staleRouter = scenario.cluster.getRouters().getLast();
        staleRouter.getRouter().setIgnoringMapUpdates(true);
        StorageHost follower = scenario.getAsyncFollower(0);
        String parentToken = incrementKey("NEW", UPPER_KEY);
        List<Envelope> splits = scenario.recordMessages(hasType(ControlEntry.Split.class));
        scenario.network.dropMessages(hasReceiver(follower)
                .and(hasType(ReplicationMessage.Append.class))
                .and(_ -> !splits.isEmpty()));
        scenario.completeSplit(0);
        String token = incrementKey(parentToken, UPPER_KEY);
        List<Envelope> requests =
                scenario.recordMessages(Scenario.hasSender(staleRouter).and(hasType(DataMessage.DataRequest.class)));

        Reply reply = scenario.awaitResult(callback ->
                RouterConnection.sendSingleCommand(staleRouter, List.of("SESSION", token, "GET", UPPER_KEY), callback));

        assertThat(reply.getElement(1).getText()).isEqualTo("2");
        assertThat(scenario.awaitFirst(
                        scenario.sendProbe(follower, requests.getFirst().message())))
                .isInstanceOf(DataMessage.DataRefusal.class);
    }

    @Test
    void primaryWhoseSplitEntryWasDiscardedTakesWritesInItsNextTerm() {
        StorageHost primary = scenario.getPrimary(0);
        List<Envelope> splits = scenario.recordMessages(hasType(ControlEntry.Split.class));
        Fault isolation = scenario.network.dropMessages(Scenario.hasSender(primary)
                .and(envelope -> !splits.isEmpty() || envelope.hasContent(ControlEntry.Split.class)));
        scenario.network.dropMessages(hasType(ControlMessage.SplitRequest.class).and(_ -> !splits.isEmpty()));
        scenario.cluster.getAdmin().sendCommand(new AdminCommand.SplitShard(0), 0, _ -> {});
        scenario.awaitFirst(splits);
        scenario.runUntil(() -> scenario.cluster.getGroupHosts(0).stream()
                .anyMatch(host -> !host.equals(primary) && host.getStatus().isServing()));
        isolation.endFault();
        scenario.cluster.waitUntilHealthy();

        scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, primary.getNodeId()), AdminResult.Done.class);

        assertThat(fetchShardIds()).containsExactly(0);
        assertThat(readKey(incrementKey("NEW", UPPER_KEY), UPPER_KEY)
                        .getElement(1)
                        .getText())
                .isEqualTo("1");
        assertThat(scenario.getPrimary(0)).isEqualTo(primary);
    }

    @Test
    void readThatFollowsASplitDropsTheFloorOfTheParent() {
        RouterHost staleRouter = scenario.cluster.getRouters().getLast();
        staleRouter.getRouter().setIgnoringMapUpdates(true);
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.completeSplit(0);
        // A scan of the other child on another event loop has this effect.
        staleRouter.getRouter().getSequenceFloors().raiseShardFloor(LOWER_ID, Long.MAX_VALUE / 2);

        Reply reply = scenario.awaitResult(callback ->
                RouterConnection.sendSingleCommand(staleRouter, List.of("SESSION", token, "GET", UPPER_KEY), callback));

        assertThat(reply.getElement(1).getText()).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchOfManyKeysFailsOnlyAfterAChange(boolean isChanged) {
        RouterConnection connection = new RouterConnection(scenario.router);
        List<String> watch = Stream.concat(
                        Stream.of("WATCH"), IntStream.range(0, 40).mapToObj(index -> UPPER_KEY + index))
                .toList();
        scenario.runCommand("SET", UPPER_KEY + 0, "1");
        scenario.<Reply>awaitResult(callback -> connection.sendCommand(watch, callback));
        if (isChanged) {
            scenario.runCommand("SET", UPPER_KEY + 39, "1");
            scenario.runCommand("DEL", UPPER_KEY + 39);
        }
        scenario.completeSplit(0);
        scenario.runForMillis(5_000);

        connection.sendCommand(List.of("MULTI"), _ -> {});
        connection.sendCommand(List.of("SET", UPPER_KEY, "1"), _ -> {});
        assertThat(scenario.<Reply>awaitResult(callback -> connection.sendCommand(List.of("EXEC"), callback)))
                .hasToString(isChanged ? "null" : "[OK]");
    }

    @Test
    void primaryWhoseTrimWasDiscardedRepeatsItInItsNextTerm() {
        scenario.runCommand("SET", LOWER_KEY, "1");
        scenario.runCommand("SET", UPPER_KEY, "1");
        scenario.runForMillis(1_000);
        List<Integer> rowCounts = countRows();
        StorageHost primary = scenario.getPrimary(0);
        scenario.completeSplit(0);
        // No other primary can then compute a step of the trim.
        List<Fault> stalls = Stream.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0))
                .map(host -> host.getProcess().stallLane(WorkerLane.READ))
                .toList();
        long splitIndex = primary.getStatus().lastIndex();
        Predicate<Envelope> isTrimStep = Scenario.hasEntryAfter(splitIndex);
        List<Envelope> steps = scenario.recordMessages(isTrimStep);
        Fault stepLoss = scenario.network.dropMessages(isTrimStep);
        scenario.awaitFirst(steps);
        scenario.runForMillis(50);
        stepLoss.endFault();
        Fault isolation = scenario.network.dropMessages(Scenario.hasSender(primary));
        scenario.runUntil(() -> scenario.cluster.getGroupHosts(0).stream()
                .anyMatch(host -> !host.equals(primary) && host.getStatus().isServing()));
        isolation.endFault();
        // The coordinator would replace a primary whose recent latencies include the isolation.
        scenario.runForMillis(3_000);
        scenario.cluster.waitUntilHealthy();

        scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(0, primary.getNodeId()), AdminResult.Done.class);
        stalls.forEach(Fault::endFault);

        scenario.cluster.waitUntilResolved(() -> Optional.of(countRows())
                .filter(counts -> !counts.equals(rowCounts))
                .map(counts -> "rowCounts=" + counts + ", expected " + rowCounts));
        assertThat(scenario.getPrimary(0)).isEqualTo(primary);
    }

    @Test
    void trimLeavesEachRowInOneChild() {
        for (int index = 0; index < 12; index++) {
            scenario.runCommand(
                    "SESSION", "NEW", "REQID", "receipt" + index, "SET", "string" + index, "x".repeat(10_000));
            scenario.runCommand(Stream.concat(
                            Stream.of("HSET", "hash" + index),
                            IntStream.range(0, 200).mapToObj(Integer::toString))
                    .toArray(String[]::new));
            scenario.runCommand("SET", "deleted" + index, "1");
            scenario.runCommand("DEL", "deleted" + index);
        }
        scenario.runForMillis(1_000);
        List<Integer> rowCounts = countRows();
        assertThat(rowCounts).doesNotContain(0);

        scenario.completeSplit(0);
        scenario.completeSplit(LOWER_ID);

        scenario.cluster.waitUntilResolved(() -> Optional.of(countRows())
                .filter(counts -> !counts.equals(rowCounts))
                .map(counts -> "rowCounts=" + counts + ", expected " + rowCounts));
        scenario.completeMove(UPPER_ID, 1);
        for (int index = 0; index < 12; index++) {
            assertThat(scenario.runCommand("GET", "string" + index).getText()).hasSize(10_000);
            assertThat(scenario.runCommand("HGETALL", "hash" + index).getFields())
                    .hasSize(100);
            assertThat(scenario.runCommand("GETREPLY", "string" + index, "receipt" + index))
                    .hasToString("[OK]");
        }
    }

    @Test
    void shardOfOneSlotAndSplitShardAreRefused() {
        int shardId = 0;
        for (int depth = 0; depth < 14; depth++) {
            scenario.completeSplit(shardId);
            shardId = ShardIds.getChildId(shardId, 1);
        }

        assertThat(runRefusedSplit(shardId)).endsWith("cannot be split: it has only one slot, 16383");
        assertThat(runRefusedSplit(0)).isEqualTo("shardId=0 was split into the shards [16384, 32768]");
        assertThat(runRefusedSplit(-1)).contains("does not exist");
        scenario.checkRecovery();
    }

    @Test
    void fullDiskRefusesTheSplitAndTheOtherMembersDeleteTheirClones() {
        scenario.runCommand("SET", UPPER_KEY, "x".repeat(200_000));
        scenario.runForMillis(1_000);
        StorageHost follower = scenario.getAsyncFollower(0);
        follower.setVolumeBytes(follower.getImage().getUsedBytes());
        follower.setReserveBytes(1 << 20);
        scenario.runForMillis(1_000);

        assertThat(runRefusedSplit(0)).contains(follower.getNodeId() + " lacks the free disk space");

        follower.setVolumeBytes(0);
        scenario.checkRecovery();
        scenario.completeSplit(0);
    }

    @Test
    void childrenInheritThePin() {
        scenario.cluster.runCommand(new AdminCommand.PinShard(0), AdminResult.Done.class);
        scenario.completeSplit(0);

        assertThat(scenario.cluster.fetchStatus().balancer().pinnedShardIds()).containsExactly(LOWER_ID, UPPER_ID);
    }

    @Test
    void emptyCoordinatorsLearnTheSplits() {
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.completeSplit(0);
        scenario.completeMove(UPPER_ID, 1);
        scenario.completeSplit(UPPER_ID);
        List<Integer> shardIds = fetchShardIds();

        rebuildCoordinators();

        assertThat(fetchShardIds()).isEqualTo(shardIds).hasSize(3);
        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("1");
        scenario.checkRecovery();
    }

    @Test
    void emptyCoordinatorsLearnASplitWhoseGroupWasRemoved() {
        String token = incrementKey("NEW", UPPER_KEY);
        scenario.completeSplit(0);
        scenario.completeMove(LOWER_ID, 1);
        scenario.completeMove(UPPER_ID, 1);
        scenario.cluster.runCommand(new AdminCommand.RemoveGroup(0), AdminResult.Done.class);
        scenario.cluster.getGroupHosts(0).forEach(Host::killProcess);

        rebuildCoordinators();

        assertThat(fetchShardIds()).containsExactly(LOWER_ID, UPPER_ID);
        assertThat(readKey(token, UPPER_KEY).getElement(1).getText()).isEqualTo("1");
    }

    @Test
    void backupHasNoIncompletePointAcrossASplit() throws IOException {
        ArchiveFixture backup = new ArchiveFixture(scenario);
        long firstNumber = backup.archive.listPoints().getLast().number();
        scenario.workload.startLoad(20 * MILLISECOND, 0);

        scenario.completeSplit(0);
        scenario.completeSplit(UPPER_ID);
        assertThat(backup.fetchStatus().missingCheckpointCount()).isZero();
        backup.waitForRestorePoint();

        assertThat(backup.archive.listPoints(firstNumber))
                .map(PointName::kind)
                .doesNotContain(PointName.Kind.INCOMPLETE);
        assertThat(backup.archive
                        .readPoint(backup.archive.listPoints().getLast())
                        .listShardIds())
                .isEqualTo(fetchShardIds());
    }

    @Test
    void balancerSplitsAShardForAnEmptyGroupOnlyIfSplitsAreOn() {
        scenario.cluster.runCommand(new AdminCommand.SetAutomaticSplits(false), AdminResult.Balancer.class);
        scenario.cluster.runCommand(new AdminCommand.SetBalancer(true), AdminResult.Balancer.class);
        scenario.runForMillis(60_000);
        assertThat(fetchShardIds()).containsExactly(0);

        scenario.cluster.runCommand(new AdminCommand.SetAutomaticSplits(true), AdminResult.Balancer.class);
        scenario.runForMillis(60_000);

        assertThat(scenario.cluster.fetchStatus().shards())
                .map(ClusterStatus.ShardStatus::groupId)
                .containsExactlyInAnyOrder(0, 1);
    }

    private String runRefusedSplit(int shardId) {
        return scenario.cluster
                .runCommand(new AdminCommand.SplitShard(shardId), AdminResult.Failed.class)
                .reason();
    }

    private List<Integer> countRows() {
        return Stream.of(
                        RowTables.PAGES,
                        RowTables.DELETIONS,
                        RowTables.HEADS,
                        RowTables.CHUNKS,
                        RowTables.PERMANENT_REQUESTS)
                .map(table -> scenario.getPrimary(0).getDisk().listRows(table).size())
                .toList();
    }
}

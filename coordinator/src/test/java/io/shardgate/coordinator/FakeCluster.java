package io.shardgate.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.AddGroup;
import io.shardgate.core.admin.AdminCommand.InitCluster;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.GroupAdded;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.ControlMessage.StartMove;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.testing.FakeEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A real coordinator among fake nodes. Group 0 has the nodes a0, b0 and c0, and starts with a0 as its primary. */
final class FakeCluster {
    private static final long HEARTBEAT_MILLIS = 100;

    final FakeEnvironment environment = new FakeEnvironment(1);
    final FakeMetadataStore store = new FakeMetadataStore(environment);
    final Coordinator coordinator =
            new Coordinator(environment, store, CoordinatorSettings.createDefault("coordinator-0"), new ObjectStores());
    /** Operations per second of each shard. */
    final Map<Integer, Long> loads = new HashMap<>();

    long shardSizeBytes;

    private final List<FakeNode> processes = new ArrayList<>();
    private final Map<String, FakeNode> nodesById = new HashMap<>();
    private final Map<Integer, Map<Integer, ShardReport>> reportsByGroupId = new HashMap<>();
    private final Map<Integer, Long> readCounts = new HashMap<>();
    private long requestCount;

    FakeCluster() {
        coordinator.handleStart();
        store.reelectCoordinator();
        runTick();
    }

    static FakeCluster createRunning(int groupCount, int shardCount) {
        FakeCluster cluster = new FakeCluster();
        for (int groupId = 0; groupId < groupCount; groupId++) {
            assertThat(cluster.addGroup(groupId)).isEqualTo(new GroupAdded(groupId));
        }
        assertThat(cluster.executeCommand(new InitCluster(shardCount))).isInstanceOf(Done.class);
        cluster.advanceTime(1_000);
        assertThat(cluster.getStatus().isReady()).isTrue();
        return cluster;
    }

    AdminResult addGroup(int suffix) {
        List<String> nodeIds = List.of("a" + suffix, "b" + suffix, "c" + suffix);
        nodeIds.forEach(nodeId -> startBlank(nodeId, nodeId + ":1"));
        return executeCommand(new AddGroup(nodeIds, false));
    }

    FakeNode getNode(String nodeId) {
        return nodesById.get(nodeId);
    }

    FakeNode startBlank(String nodeId, String address) {
        FakeNode node = new FakeNode(this, nodeId, address);
        processes.add(node);
        nodesById.put(nodeId, node);
        return node;
    }

    FakeNode restartNode(String nodeId) {
        return restartAt(nodeId, getNode(nodeId).address);
    }

    FakeNode restartAt(String nodeId, String address) {
        FakeNode former = killNode(nodeId);
        FakeNode node = startBlank(nodeId, address);
        node.copyDiskFrom(former);
        return node;
    }

    FakeNode wipeNode(String nodeId) {
        return startBlank(nodeId, killNode(nodeId).address);
    }

    FakeNode killNode(String nodeId) {
        FakeNode node = getNode(nodeId);
        if (node.isPrimary() && !node.isStopped) {
            node.membership.members().forEach(member -> getNode(member.nodeId()).isPrimaryDisconnected = true);
        }
        node.isStopped = true;
        coordinator.handleDisconnect(node);
        return node;
    }

    void advanceTime(long millis) {
        environment.advanceMillis(millis);
    }

    long getMillis() {
        return environment.getWallClockMillis();
    }

    ClusterStatus getStatus() {
        return coordinator.getStatus().orElseThrow();
    }

    GroupStatus getGroup(int groupId) {
        return getStatus().groups().get(groupId);
    }

    /** Returns the messages of {@code type} that any process has received. */
    <T> List<T> listMessages(Class<T> type) {
        return processes.stream()
                .flatMap(node -> node.listMessages(type).stream())
                .toList();
    }

    AdminResult executeCommand(AdminCommand command) {
        return executeCommand(new AdminRequest(++requestCount, command));
    }

    /** Repeats {@code request} while it is pending, for at most 5 s. */
    AdminResult executeCommand(AdminRequest request) {
        long deadlineMillis = getMillis() + 5_000;
        while (true) {
            RecordingPeer client = new RecordingPeer();
            coordinator.handleMessage(client, request);
            for (int i = 0; i < 1_000 && client.messages.isEmpty(); i++) {
                advanceTime(1);
            }
            AdminResult result =
                    client.listMessages(AdminReply.class).getFirst().result();
            if (!(result instanceof Pending) || getMillis() >= deadlineMillis) {
                return result;
            }
        }
    }

    void setOwner(ShardRoute route, long highestMoveId) {
        setReport(route.groupId(), new ShardReport(route, true, false, highestMoveId, 0, 0, 0, 0, null, 0, List.of()));
    }

    /** Makes the source report {@code phase}, with the shard at sequence 77. */
    void reportPhase(MovePlan plan, Phase phase) {
        boolean isSwitched = phase == Phase.SWITCHED || phase == Phase.COMPLETED;
        ShardRoute route = isSwitched
                ? createTargetRoute(plan)
                : new ShardRoute(
                        plan.shardId(), plan.generation(), plan.source().groupId());
        MoveProgress progress = new MoveProgress(plan, phase, 0, 0, 0, 0, 0, 0, List.of(3_000_000L), "");
        setReport(
                plan.source().groupId(),
                new ShardReport(route, !isSwitched, false, plan.moveId(), 77, 0, 0, 0, progress, 0, List.of()));
    }

    void activateMove(MovePlan plan) {
        setOwner(createTargetRoute(plan), plan.moveId());
    }

    /** Advances the time, and completes each move within a second of its start. */
    void advanceCompletingMoves(long millis) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 500) {
            List<StartMove> starts = listMessages(StartMove.class);
            processes.forEach(node -> node.messages.clear());
            for (StartMove start : starts) {
                activateMove(start.plan());
                reportPhase(start.plan(), Phase.COMPLETED);
            }
            advanceTime(500);
        }
    }

    List<ShardReport> listReports(int groupId) {
        return reportsByGroupId.getOrDefault(groupId, Map.of()).values().stream()
                .map(report -> new ShardReport(
                        report.route(),
                        report.isServed(),
                        report.isImporting(),
                        report.highestMoveId(),
                        report.sequence(),
                        Math.max(report.sizeBytes(), shardSizeBytes),
                        readCounts.getOrDefault(report.route().shardId(), 0L),
                        0,
                        report.move(),
                        0,
                        report.lostRanges()))
                .toList();
    }

    private static ShardRoute createTargetRoute(MovePlan plan) {
        return new ShardRoute(
                plan.shardId(), plan.generation() + 1, plan.target().groupId());
    }

    void setReport(int groupId, ShardReport report) {
        reportsByGroupId
                .computeIfAbsent(groupId, _ -> new TreeMap<>())
                .put(report.route().shardId(), report);
    }

    private void runTick() {
        environment.scheduleTask(MILLISECONDS.toNanos(HEARTBEAT_MILLIS), this::runTick);
        loads.forEach((shardId, load) -> readCounts.merge(shardId, load * HEARTBEAT_MILLIS / 1000, Long::sum));
        processes.forEach(FakeNode::replicateLog);
        processes.forEach(FakeNode::sendHeartbeat);
    }
}

package io.shardgate.cli.admin;

import io.shardgate.bench.ClusterControl;
import io.shardgate.cli.local.LocalCluster;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.topology.MoveState;
import io.shardgate.protocol.ShardIds;
import io.shardgate.server.ServerProcess;
import io.shardgate.transport.HostPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives {@code bench} and {@code verify} control of a cluster. Each concurrent call has a session of its own. */
public final class BenchClusterControl implements ClusterControl {
    private final ClusterSelection cluster;
    private final Queue<AdminSession> idleSessions = new ConcurrentLinkedQueue<>();

    private BenchClusterControl(ClusterSelection cluster) {
        this.cluster = cluster;
    }

    /** Returns null if the command line names no cluster. */
    public static @Nullable ClusterControl openControl(ClusterSelection cluster) {
        return cluster.isSpecified() ? new BenchClusterControl(cluster) : null;
    }

    @Override
    public List<ServerProcess> listProcesses() throws IOException {
        var localCluster = cluster.findLocalCluster();
        if (localCluster == null) {
            return callCoordinator(AdminSession::getStatus).nodes().stream()
                    .filter(node ->
                            node.processId().isEmpty() || node.processId().equals(node.nodeId()))
                    .map(node ->
                            new ServerProcess(node.nodeId(), Role.STORAGE, -1, toHttpAddress(node.address()), null))
                    .toList();
        }
        var processes = localCluster.findRunningProcesses();
        return localCluster.listNodes().stream()
                .map(node -> {
                    ProcessHandle process = processes.get(node.id());
                    Role role = Role.valueOf(node.role().name());
                    return new ServerProcess(
                            node.id(),
                            role,
                            process == null ? -1 : process.pid(),
                            node.getHttpAddress(),
                            role == Role.ROUTER ? node.getAddress() : null);
                })
                .toList();
    }

    @Override
    public Topology getTopology() throws IOException {
        ClusterStatus status = callCoordinator(AdminSession::getStatus);
        return convertToTopology(status.groups(), status.shards());
    }

    /** Throws if the status is incomplete, as it is while a coordinator restores lost metadata from heartbeats. */
    static Topology convertToTopology(List<ClusterStatus.GroupStatus> groups, List<ClusterStatus.ShardStatus> shards)
            throws IOException {
        if (shards.isEmpty()) {
            throw new IOException(
                    "the coordinator reports no shards: the cluster is not initialized, or its metadata is being restored");
        }
        Set<Integer> groupIds =
                groups.stream().map(ClusterStatus.GroupStatus::groupId).collect(Collectors.toSet());
        for (ClusterStatus.ShardStatus shard : shards) {
            if (!groupIds.contains(shard.groupId())) {
                throw new IOException("the coordinator knows no owner of shardId=" + shard.shardId());
            }
        }
        return new Topology(
                groups.stream()
                        .map(group -> new Group(
                                group.groupId(),
                                Objects.requireNonNullElse(group.primary(), ""),
                                Objects.requireNonNullElse(group.syncFollower(), ""),
                                Objects.requireNonNullElse(group.asyncFollower(), ""),
                                group.isHealthy()))
                        .toList(),
                List.copyOf(shards.stream()
                        .collect(Collectors.toMap(
                                shard -> ShardIds.getRootId(shard.shardId()),
                                ClusterStatus.ShardStatus::groupId,
                                (first, _) -> first,
                                TreeMap::new))
                        .values()));
    }

    @Override
    public MoveState moveShard(MoveRequest request, Consumer<MoveState> listener) throws IOException {
        List<Integer> childIds = callCoordinator(AdminSession::getStatus).shards().stream()
                .filter(shard -> !ShardIds.isRoot(shard.shardId())
                        && ShardIds.containsShard(request.shardId(), shard.shardId())
                        && shard.groupId() != request.targetGroupId())
                .map(ClusterStatus.ShardStatus::shardId)
                .toList();
        MoveState state =
                moveUnsplitShard(childIds.isEmpty() ? request.shardId() : childIds.getFirst(), request, listener);
        for (int index = 1; index < childIds.size() && state.isCompleted(); index++) {
            state = moveUnsplitShard(childIds.get(index), request, listener);
        }
        return state;
    }

    private MoveState moveUnsplitShard(int shardId, MoveRequest request, Consumer<MoveState> listener)
            throws IOException {
        var command = new AdminCommand.MoveShard(
                shardId,
                request.targetGroupId(),
                request.maxFreeze().toNanos(),
                request.copyBytesPerSecond(),
                request.catchUpBytesPerSecond());
        return toMoveState(callCoordinator(session ->
                session.waitForMove(session.startMove(command), move -> listener.accept(toMoveState(move)))));
    }

    @Override
    public void injectLag(String nodeId, Duration applyDelay, Duration receiveDelay) throws IOException {
        executeCommand(new AdminCommand.SetLag(
                nodeId, applyDelay.toNanos(), receiveDelay.toNanos(), AdminCommand.SetLag.UNCHANGED));
    }

    @Override
    public void switchPrimary(int groupId) throws IOException {
        executeCommand(new AdminCommand.SwitchPrimary(groupId, ""));
    }

    @Override
    public boolean isHealthy() throws IOException {
        return callCoordinator(AdminSession::getStatus).groups().stream()
                .allMatch(ClusterStatus.GroupStatus::isHealthy);
    }

    @Override
    public boolean setBalancerEnabled(boolean isEnabled) throws IOException {
        boolean wasEnabled = callCoordinator(AdminSession::getStatus).balancer().isEnabled();
        callCoordinator(
                session -> session.executeCommand(new AdminCommand.SetBalancer(isEnabled), AdminResult.Balancer.class));
        return wasEnabled;
    }

    @Override
    public void killProcess(String nodeId) throws IOException {
        getLocalCluster().killNode(nodeId);
    }

    @Override
    public void startNode(String nodeId) throws IOException {
        getLocalCluster().startNode(nodeId);
    }

    @Override
    public void close() {
        idleSessions.forEach(AdminSession::close);
    }

    private LocalCluster getLocalCluster() throws IOException {
        LocalCluster localCluster = cluster.findLocalCluster();
        if (localCluster == null) {
            throw new IOException("only a local cluster can kill or start a process: pass --dir");
        }
        return localCluster;
    }

    private void executeCommand(AdminCommand command) throws IOException {
        callCoordinator(session -> session.executeCommand(command, AdminResult.Done.class));
    }

    private <T> T callCoordinator(Function<AdminSession, T> call) throws IOException {
        try {
            AdminSession session =
                    Objects.requireNonNullElseGet(idleSessions.poll(), () -> cluster.openSession(ProgressLine.HIDDEN));
            try {
                return call.apply(session);
            } finally {
                idleSessions.add(session);
            }
        } catch (CliException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
    }

    private static MoveState toMoveState(MoveStatus move) {
        return new MoveState(move.phase().name(), move.copiedBytes(), move.freezeNanos(), move.reason());
    }

    private static String toHttpAddress(String address) {
        return HostPort.parseAddress(address).addPortOffset(1).toString();
    }
}

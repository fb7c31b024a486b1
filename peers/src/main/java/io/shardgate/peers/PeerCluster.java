package io.shardgate.peers;

import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.Poller;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Controls the processes that {@code peers/cluster start} launched. A shard is a slot range, as in Shardgate. */
abstract class PeerCluster implements ClusterControl {
    static final int GROUP_COUNT = 3;
    static final int SHARD_COUNT = 24;

    static final Poller POLLER = new Poller(Duration.ofMinutes(2), true);

    final Manifest manifest;

    /** The content of {@code cluster.json}. */
    record Manifest(String system, int failureTimeoutMillis, List<Node> processes) {}

    /** {@code group} is -1 unless the role is {@code storage}. */
    record Node(String id, String role, int group, long pid, String address) {}

    PeerCluster(Manifest manifest) {
        this.manifest = manifest;
    }

    static PeerCluster openCluster(Path directory) throws IOException {
        Manifest manifest = new JsonMapper().readValue(directory.resolve("cluster.json"), Manifest.class);
        return switch (manifest.system) {
            case "mongodb" -> new MongoCluster(manifest);
            case "valkey" -> new ValkeyCluster(manifest);
            default -> throw new IOException("system='" + manifest.system + "' must be mongodb or valkey");
        };
    }

    static int getInitialGroupId(int shardId) {
        return shardId * GROUP_COUNT / SHARD_COUNT;
    }

    /** Forms the groups, and assigns the shards. */
    abstract void initializeCluster() throws IOException, InterruptedException;

    /** Returns the ID of each shard's group. */
    abstract List<Integer> listShardGroupIds();

    abstract boolean isPrimary(Node node);

    /** Returns when the target group owns the shard. */
    abstract void transferShard(int shardId, int targetGroupId) throws IOException, InterruptedException;

    abstract boolean acceptsClients(Node node);

    @Override
    public final List<ServerProcess> listProcesses() {
        return manifest.processes.stream()
                .map(node -> new ServerProcess(
                        node.id,
                        Role.valueOf(node.role.toUpperCase(Locale.ROOT)),
                        node.pid,
                        "",
                        acceptsClients(node) ? node.address : null))
                .toList();
    }

    /** Omits the members and their health, which only Shardgate's metrics and fault scenarios need. */
    @Override
    public final Topology getTopology() throws IOException {
        try {
            return new Topology(
                    IntStream.range(0, GROUP_COUNT)
                            .mapToObj(groupId -> new Group(groupId, "", "", "", false))
                            .toList(),
                    listShardGroupIds());
        } catch (RuntimeException e) {
            throw new IOException("cannot read the shard map: " + e, e);
        }
    }

    /** The peers have no equivalent of the request's limits. */
    @Override
    public final MoveState moveShard(MoveRequest request, Consumer<MoveState> listener)
            throws IOException, InterruptedException {
        try {
            transferShard(request.shardId(), request.targetGroupId());
            return new MoveState("COMPLETED", 0, List.of(), "");
        } catch (RuntimeException e) {
            throw new IOException("cannot move shardId=" + request.shardId() + ": " + e, e);
        }
    }

    @Override
    public final void injectLag(String nodeId, Duration applyDelay, Duration receiveDelay) throws IOException {
        throw new IOException("system=" + manifest.system + " does not support lag injection");
    }

    @Override
    public final void switchPrimary(int groupId) throws IOException {
        throw new IOException("system=" + manifest.system + " does not support a planned change of primary");
    }

    @Override
    public final void startNode(String nodeId) throws IOException {
        throw new IOException("system=" + manifest.system + " does not support restarting nodeId=" + nodeId);
    }

    @Override
    public final boolean isHealthy() throws IOException {
        throw new IOException("system=" + manifest.system + " does not report the health of its groups");
    }

    @Override
    public final boolean setBalancerEnabled(boolean isEnabled) throws IOException {
        throw new IOException("system=" + manifest.system + " does not support the balancer scenario");
    }

    @Override
    public final void killProcess(String nodeId) throws IOException {
        throw new IOException("system=" + manifest.system + " does not support --kill");
    }

    final List<Node> listNodes(String role) {
        return manifest.processes.stream()
                .filter(node -> node.role.equals(role))
                .toList();
    }

    final List<Node> listMembers(int groupId) {
        return manifest.processes.stream().filter(node -> node.group == groupId).toList();
    }

    final Node findPrimary(int groupId) {
        return listMembers(groupId).stream()
                .filter(node -> isRunning(node) && isPrimary(node))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("groupId=" + groupId + " has no primary"));
    }

    /** A killed process that its parent has not reaped has no command. */
    static boolean isRunning(Node node) {
        return ProcessHandle.of(node.pid)
                .flatMap(process -> process.info().command())
                .isPresent();
    }
}

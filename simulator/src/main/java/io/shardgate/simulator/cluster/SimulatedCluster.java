package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.MapMessage;
import io.shardgate.core.message.SurveyMessage.PrimaryAlert;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The hosts of a simulated cluster. Methods that wait do so by running events, and must not be called from one. */
public final class SimulatedCluster {
    /** The simulated time within which a cluster without faults must reach any expected state. */
    public static final long LIVENESS_TIMEOUT_NANOS = 60 * SECOND;

    private static final int MEMBER_COUNT = 3;
    private static final int COORDINATOR_COUNT = 3;

    final List<DiskObserver> diskObservers = new ArrayList<>();
    final List<String> coordinatorAddresses;
    private final SimulationContext context;
    private final ClusterSettings settings;
    private final Network network;
    private final MetadataEnsemble metadata;
    private final SimulatedArchive archive;
    private final AdminHost admin;
    private final List<CoordinatorHost> coordinators = new ArrayList<>();
    private final List<RouterHost> routers = new ArrayList<>();
    private final List<List<StorageHost>> groups = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final List<Host> replacedHosts = new ArrayList<>();
    private final Set<Integer> splitShardIds = new HashSet<>();
    private RecordLifetime recordLifetime = RecordLifetime.BOOT;

    public SimulatedCluster(SimulationContext context, ClusterSettings settings) {
        this.context = context;
        this.settings = settings;
        network = new Network(context, settings.timing());
        network.addObserver(envelope -> {
            if (envelope.message() instanceof MapMessage.MapUpdate update) {
                update.shards().stream()
                        .filter(ShardRoute::isSplit)
                        .forEach(route -> splitShardIds.add(route.shardId()));
            }
        });
        metadata = new MetadataEnsemble(context);
        archive = new SimulatedArchive(context);
        for (int index = 0; index < COORDINATOR_COUNT; index++) {
            coordinators.add(new CoordinatorHost(
                    network,
                    index,
                    metadata,
                    archive,
                    settings.primarySilenceMillis(),
                    settings.placement(),
                    this::getRecordLifetime));
        }
        hosts.addAll(coordinators);
        coordinatorAddresses = coordinators.stream().map(Host::getAddress).toList();
        admin = new AdminHost(network, coordinatorAddresses);
        for (int groupId = 0; groupId < settings.groupCount(); groupId++) {
            groups.add(new ArrayList<>());
            for (int index = 0; index < MEMBER_COUNT; index++) {
                if (groupId > 0 && groupId < settings.membersPerProcess()) {
                    addSibling(groupId, groups.getFirst().get(index));
                } else {
                    addStorageHost(groupId);
                }
            }
        }
        for (int index = 0; index < settings.routerCount(); index++) {
            routers.add(new RouterHost(network, index, coordinatorAddresses));
        }
        hosts.addAll(routers);
    }

    /** Adds the stopped hosts of a further group, at the locations of {@code neighbors}. */
    public List<StorageHost> addGroupHosts(List<StorageHost> neighbors) {
        groups.add(new ArrayList<>());
        neighbors.forEach(neighbor -> addStorageHost(groups.size() - 1).setLocation(neighbor.getLocation()));
        return groups.getLast();
    }

    /** Adds a stopped host with an empty disk, which can replace a member of {@code groupId}. */
    public StorageHost addStorageHost(int groupId) {
        return addMember(
                groupId,
                new SharedProcess(
                        "storage-" + groupId + "-" + groups.get(groupId).size()));
    }

    /** Like {@link #addStorageHost}, for a further member in the stopped process of {@code member}. */
    public StorageHost addSibling(int groupId, StorageHost member) {
        StorageHost sibling = addMember(groupId, member.sharedProcess);
        sibling.changeAddress(member.getAddress() + sibling.listProcessMembers().size());
        return sibling;
    }

    private StorageHost addMember(int groupId, SharedProcess process) {
        StorageHost host = new StorageHost(this, groupId, process.getNextNodeId(), process);
        process.addMember(host);
        groups.get(groupId).add(host);
        hosts.add(host);
        return host;
    }

    /**
     * Adds a stopped host with the node ID of {@code formerHost}, and lists it instead of that host. The former process
     * keeps running on its connections. With {@code hasSameAddress}, new connections reach the duplicate.
     */
    public StorageHost addDuplicateHost(StorageHost formerHost, DiskImage image, boolean hasSameAddress) {
        StorageHost duplicate =
                new StorageHost(this, formerHost.getGroupId(), formerHost.getNodeId(), formerHost.sharedProcess);
        duplicate.replaceImage(image);
        duplicate.setLocation(formerHost.getLocation());
        duplicate.changeAddress(hasSameAddress ? formerHost.getAddress() : network.allocateAddress());
        Collections.replaceAll(groups.get(formerHost.getGroupId()), formerHost, duplicate);
        Collections.replaceAll(hosts, formerHost, duplicate);
        replacedHosts.add(formerHost);
        return duplicate;
    }

    /** Starts all processes, adds the groups and initializes the cluster. It does not wait for the first primaries. */
    public void createCluster() {
        admin.startProcess();
        for (Host host : hosts) {
            context.scheduler().scheduleAction(context.random().nextLong(100 * MILLISECOND), host::startProcess);
        }
        for (List<StorageHost> members : groups) {
            List<String> nodeIds = members.stream().map(Host::getNodeId).toList();
            runCommand(new AdminCommand.AddGroup(nodeIds, false), AdminResult.GroupAdded.class);
        }
        runCommand(
                new AdminCommand.InitCluster(
                        settings.getDefaultShardCount(), settings.pools().initialPools()),
                AdminResult.Done.class);
    }

    /** Runs {@code command} and returns its result, which must be a {@code resultType}. */
    public <T extends AdminResult> T runCommand(AdminCommand command, Class<T> resultType) {
        List<AdminResult> results = new ArrayList<>();
        admin.sendCommand(command, LIVENESS_TIMEOUT_NANOS, results::add);
        context.scheduler().runUntil(() -> !results.isEmpty(), 2 * LIVENESS_TIMEOUT_NANOS);
        if (!resultType.isInstance(results.getFirst())) {
            throw new InvariantViolation("Liveness", command + " returned " + results.getFirst());
        }
        return resultType.cast(results.getFirst());
    }

    /** Repeats the read {@code command} on random routers until its reply is no error. */
    public Reply readUntilAnswered(List<String> command) {
        List<Reply> replies = new ArrayList<>();
        waitUntilResolved(() -> {
            replies.clear();
            RouterConnection.sendSingleCommand(context.random().chooseElement(routers), command, replies::add);
            context.scheduler().runUntil(() -> !replies.isEmpty(), LIVENESS_TIMEOUT_NANOS);
            return Optional.of(replies.getFirst()).filter(Reply::isError).map(reply -> command + " got " + reply);
        });
        return replies.getFirst();
    }

    public ClusterStatus fetchStatus() {
        return runCommand(new AdminCommand.GetStatus(), AdminResult.Status.class)
                .status();
    }

    /** Waits until {@code problemFinder} finds nothing. Its last problem describes a timeout. */
    public void waitUntilResolved(Supplier<Optional<String>> problemFinder) {
        long deadlineNanos = context.scheduler().getNowNanos() + LIVENESS_TIMEOUT_NANOS;
        for (Optional<String> problem = problemFinder.get(); problem.isPresent(); problem = problemFinder.get()) {
            if (context.scheduler().getNowNanos() > deadlineNanos) {
                throw new InvariantViolation("Liveness", problem.get());
            }
            context.scheduler().runFor(100 * MILLISECOND);
        }
    }

    /** Waits until the coordinator reports no problem. */
    public void waitUntilHealthy() {
        waitUntilResolved(() -> findProblem(fetchStatus()));
    }

    /** Returns a group that is not healthy, a move that has not ended, or a shard that is not served. */
    public static Optional<String> findProblem(ClusterStatus status) {
        return status.groups().stream()
                .filter(group -> !group.isHealthy())
                .map(group -> "group is not healthy: " + group)
                .findFirst()
                .or(() -> status.moves().stream()
                        .filter(move -> !move.hasEnded())
                        .map((MoveStatus move) -> "move has not ended: " + move)
                        .findFirst())
                .or(() -> status.isReadyOrBlocked()
                        ? Optional.empty()
                        : Optional.of("cluster is not ready: " + status.shards()));
    }

    /** Returns the running member that serves as primary in the highest term, if any. */
    public @Nullable StorageHost findPrimary(int groupId) {
        StorageHost primary = null;
        for (StorageHost host : groups.get(groupId)) {
            Heartbeat status = host.isRunning() ? host.getStatus() : null;
            if (status != null
                    && status.isServing()
                    && (primary == null || status.term() > primary.getStatus().term())) {
                primary = host;
            }
        }
        return primary;
    }

    /** Applies to the present storage hosts and to those that are added later. */
    public void setRecordLifetime(RecordLifetime lifetime) {
        recordLifetime = lifetime;
    }

    public RecordLifetime getRecordLifetime() {
        return recordLifetime;
    }

    public void addDiskObserver(DiskObserver observer) {
        diskObservers.add(observer);
    }

    /** Returns the shards that any coordinator has published as split. */
    public Set<Integer> getSplitShardIds() {
        return splitShardIds;
    }

    public SimulationContext getContext() {
        return context;
    }

    public ClusterSettings getSettings() {
        return settings;
    }

    public Network getNetwork() {
        return network;
    }

    /** Loses the commits that routers report. The commit floor then hides fewer errors of the other rules of an appointment. */
    public void dropCommitReports() {
        network.dropMessages(
                envelope -> envelope.message() instanceof PrimaryAlert alert && alert.lastCommit() != null);
    }

    public MetadataEnsemble getMetadata() {
        return metadata;
    }

    public SimulatedArchive getArchive() {
        return archive;
    }

    public AdminHost getAdmin() {
        return admin;
    }

    public List<CoordinatorHost> getCoordinators() {
        return coordinators;
    }

    public List<RouterHost> getRouters() {
        return routers;
    }

    /** Returns the present and former members of a group. */
    public List<StorageHost> getGroupHosts(int groupId) {
        return groups.get(groupId);
    }

    public List<StorageHost> listStorageHosts() {
        return groups.stream().flatMap(List::stream).toList();
    }

    /** Includes those that a duplicate has since replaced. */
    public List<Host> listHostsThatHadWrongClocks() {
        return Stream.concat(hosts.stream(), replacedHosts.stream())
                .filter(Host::hasHadWrongClock)
                .toList();
    }

    /** Returns all hosts except the operator's. */
    public List<Host> getHosts() {
        return hosts;
    }
}

package io.shardgate.cli.local;

import io.shardgate.cli.process.MembersOption;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.text.CliException;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.topology.Location;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.transport.Ports;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The processes and ports of a local cluster. No port changes when a group is added.
 *
 * @param groupCount the sets of three storage processes. Each set hosts {@code membersPerProcess} groups
 * @param placement absent in the file of a cluster that an earlier release created, like the later components
 */
public record ClusterLayout(
        int groupCount,
        int routerCount,
        int shardCount,
        int basePort,
        LocalPlacement placement,
        List<PoolSpecification> pools,
        AddedGroups addedGroups,
        Integer membersPerProcess) {
    /** The groups of {@code cluster add-group}. {@code isLastPending} holds until the coordinator has confirmed the last one. */
    public record AddedGroups(int count, boolean isLastPending) {
        static final AddedGroups NONE = new AddedGroups(0, false);
    }

    static final int COORDINATOR_COUNT = 3;
    static final int MEMBER_COUNT = 3;

    public ClusterLayout {
        placement = Objects.requireNonNullElse(placement, LocalPlacement.NONE);
        pools = Objects.requireNonNullElse(pools, List.of());
        addedGroups = Objects.requireNonNullElse(addedGroups, AddedGroups.NONE);
        membersPerProcess = MembersOption.checkMemberCount(Objects.requireNonNullElse(membersPerProcess, 1));
        requireRange("--groups", groupCount, Slots.SLOT_COUNT);
        requireRange("--routers", routerCount, Ports.MAX_PORT);
        requireRange("--shards", shardCount, Slots.SLOT_COUNT);
        checkPools(
                shardCount,
                pools,
                placement.regions().stream().limit(groupCount).toList());
        int portCount = countPorts((groupCount + addedGroups.count()) * membersPerProcess, routerCount)
                + placement.spareCount() * membersPerProcess * Role.STORAGE.getPortCount();
        if (basePort < 1 || basePort > Ports.MAX_PORT - portCount + 1) {
            throw new CliException("--base-port is %d, but the cluster needs %d consecutive ports between 1 and %d"
                    .formatted(basePort, portCount, Ports.MAX_PORT));
        }
    }

    public ClusterLayout(int groupCount, int routerCount, int shardCount, int basePort) {
        this(groupCount, routerCount, shardCount, basePort, LocalPlacement.NONE, List.of());
    }

    public ClusterLayout(
            int groupCount,
            int routerCount,
            int shardCount,
            int basePort,
            LocalPlacement placement,
            List<PoolSpecification> pools) {
        this(groupCount, routerCount, shardCount, basePort, placement, pools, AddedGroups.NONE, 1);
    }

    ClusterLayout withAddedGroups(int count, boolean isLastPending) {
        return new ClusterLayout(
                groupCount,
                routerCount,
                shardCount,
                basePort,
                placement,
                pools,
                new AddedGroups(count, isLastPending),
                membersPerProcess);
    }

    int countAllGroups() {
        return groupCount + addedGroups.count();
    }

    public static int countPorts(int groupCount, int routerCount) {
        return routerCount * Role.ROUTER.getPortCount()
                + COORDINATOR_COUNT * Role.COORDINATOR.getPortCount()
                + groupCount * MEMBER_COUNT * Role.STORAGE.getPortCount();
    }

    static List<String> listMemberIds(int groupId) {
        return IntStream.range(0, MEMBER_COUNT)
                .mapToObj(index -> "storage-" + groupId + "-" + index)
                .toList();
    }

    /** Lists the nodes by port. Routers come first, so that clients connect to the base port. */
    public List<LocalNode> listNodes() {
        List<LocalNode> nodes = new ArrayList<>();
        IntStream.range(0, routerCount)
                .forEach(index -> appendNode(nodes, "router-" + index, Role.ROUTER, placement.getLocation(index)));
        IntStream.range(0, COORDINATOR_COUNT)
                .forEach(index ->
                        appendNode(nodes, "coordinator-" + index, Role.COORDINATOR, placement.getLocation(index)));
        IntStream.range(0, groupCount).forEach(groupId -> appendMembers(nodes, groupId));
        IntStream.range(0, placement.spareCount())
                .forEach(index -> appendNode(nodes, "spare-" + index, Role.STORAGE, placement.getLocation(index)));
        IntStream.range(groupCount, countAllGroups()).forEach(groupId -> appendMembers(nodes, groupId));
        return nodes;
    }

    private void appendMembers(List<LocalNode> nodes, int groupId) {
        for (int position = 0; position < MEMBER_COUNT; position++) {
            appendNode(
                    nodes,
                    listMemberIds(groupId).get(position),
                    Role.STORAGE,
                    placement.getMemberLocation(groupId, position));
        }
    }

    public List<String> listAddresses(Role role) {
        return listNodes().stream()
                .filter(node -> node.role() == role)
                .map(LocalNode::getAddress)
                .toList();
    }

    private void appendNode(List<LocalNode> nodes, String id, Role role, Location location) {
        int port = nodes.isEmpty()
                ? basePort
                : nodes.getLast().port() + nodes.getLast().portCount();
        nodes.add(new LocalNode(
                id, role, port, location, role.getPortCount() * (role == Role.STORAGE ? membersPerProcess : 1)));
    }

    /** The coordinator checks the same, but only after the layout was saved and can no longer change. */
    private static void checkPools(int shardCount, List<PoolSpecification> pools, List<String> groupRegions) {
        PoolTable table = PoolTable.createInitial(ClusterIds.createClusterId(1, true, 0), shardCount);
        for (PoolSpecification pool : pools) {
            if (!pool.region().isEmpty() && !groupRegions.contains(pool.region())) {
                throw new CliException(
                        "--pool is %s, but the groups are in the regions %s".formatted(pool, groupRegions));
            }
            try {
                table = table.withPool(pool.name(), pool.shardCount());
            } catch (IllegalArgumentException exception) {
                throw new CliException("--pool is invalid: " + exception.getMessage());
            }
        }
    }

    private static void requireRange(String optionName, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new CliException("%s is %d, but must be between 1 and %d".formatted(optionName, value, maximum));
        }
    }
}

package io.shardgate.coordinator.state;

import static io.shardgate.core.runtime.ByteSizes.formatSize;

import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.RebuildProgress;
import io.shardgate.core.topology.SpaceLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells whether shards fit the disk space and the file descriptors of their destination. Each check returns what is short, or
 * an empty string.
 */
public final class CapacityCheck {
    /** A store holds five descriptors, and one for each table file. */
    private static final int DESCRIPTORS_PER_SHARD = 6;

    private static final long BYTES_PER_TABLE_FILE = 8 << 20;
    private static final int MAX_RESERVED_DESCRIPTOR_COUNT = 4096;

    /** Keeps a move from leaving its target about to refuse writes. */
    private static final double MOVE_MARGIN_FACTOR = 1.5;

    /** Volumes that fill together reach their limits within this time of each other. */
    private static final long LOW_SPACE_SWITCHOVER_DELAY_MILLIS = 2_000;

    /** {@code linkedBytesByProcessId} is the part of {@code byteCount} that a process has already, and links instead of copying. */
    private record Demand(long byteCount, int shardCount, Map<String, Long> linkedBytesByProcessId) {
        static final Demand NONE = new Demand(0, 0);

        Demand(long byteCount, int shardCount) {
            this(byteCount, shardCount, Map.of());
        }

        Demand addShard(long sizeBytes) {
            return addDemand(new Demand(sizeBytes, 1));
        }

        Demand addMove(ClusterState state, Shard shard, long sizeBytes) {
            Group source = state.getGroups().get(shard.getRoute().groupId());
            Map<String, Long> linkedBytes = new HashMap<>();
            if (source != null) {
                source.listNodes(node -> node.getProcess().memberCount() > 1
                                && node.isVerified()
                                && !node.getStoreHealth().isDamaged(shard.id))
                        .forEach(node -> linkedBytes.put(node.getProcess().processId(), sizeBytes));
            }
            return addDemand(new Demand(sizeBytes, 1, linkedBytes));
        }

        long getCopiedBytes(Node node) {
            return byteCount
                    - linkedBytesByProcessId.getOrDefault(node.getProcess().processId(), 0L);
        }

        Demand addDemand(Demand other) {
            Map<String, Long> linkedBytes = new HashMap<>(linkedBytesByProcessId);
            other.linkedBytesByProcessId.forEach((processId, bytes) -> linkedBytes.merge(processId, bytes, Long::sum));
            return new Demand(byteCount + other.byteCount, shardCount + other.shardCount, linkedBytes);
        }

        long countDescriptors() {
            return (long) DESCRIPTORS_PER_SHARD * shardCount + byteCount / BYTES_PER_TABLE_FILE;
        }
    }

    private CapacityCheck() {}

    public static SpaceLevel getSpaceLevel(Node node) {
        NodeCapacity capacity = node.getHeartbeat().capacity();
        return capacity == null ? SpaceLevel.NORMAL : capacity.spaceLevel();
    }

    /** Returns the level of the two verified members with the most space, which a commit needs. */
    static SpaceLevel getGroupSpaceLevel(Group group) {
        return group.listNodes(Node::isVerified).stream()
                .map(CapacityCheck::getSpaceLevel)
                .sorted()
                .skip(1)
                .findFirst()
                .orElse(SpaceLevel.NORMAL);
    }

    /** Returns whether the followers of {@code primary} could commit writes for which it lacks the space. */
    public static boolean haveFollowersMoreSpace(Group group, Node primary) {
        NodeCapacity capacity = primary.getHeartbeat().capacity();
        return capacity != null
                && capacity.spaceLevel() != SpaceLevel.NORMAL
                && (capacity.spaceLevel() == SpaceLevel.FULL
                        || capacity.spaceLevelAgeMillis() >= LOW_SPACE_SWITCHOVER_DELAY_MILLIS)
                && havePeersMoreSpace(group, primary);
    }

    /** Returns whether the other two members can commit writes for which {@code member} lacks the space. */
    public static boolean havePeersMoreSpace(Group group, Node member) {
        return group.listNodes(node ->
                                node.isVerified() && getSpaceLevel(member).isWorseThan(getSpaceLevel(node)))
                        .size()
                == 2;
    }

    /** Counts the moves and rebuilds that are running into the processes of {@code target}. */
    public static String findMoveShortage(ClusterState state, Shard shard, Group target) {
        return findShortage(
                state,
                target,
                sumIncomingMoves(state, target).addMove(state, shard, shard.getSizeBytes()),
                group -> sumIncomingMoves(state, group));
    }

    /** Checks the descriptors of both children, each of which opens every table file of {@code shard} again. */
    public static String findSplitShortage(ClusterState state, Shard shard) {
        Group group = state.getGroups().get(shard.getRoute().groupId());
        Demand children = Demand.NONE.addShard(shard.getSizeBytes()).addShard(shard.getSizeBytes());
        return group == null
                ? ""
                : findFirstShortage(
                        group,
                        node -> findDescriptorShortage(
                                node,
                                sumIncomingMoves(state, group)
                                        .addDemand(
                                                sumOtherMembers(state, node, other -> sumIncomingMoves(state, other))),
                                children));
    }

    /** Checks that all shards of {@code source} that are not moving fit into the other groups together. */
    public static String findDrainShortage(ClusterState state, Group source) {
        return findTotalShortage(
                state,
                source.getShardIds().stream().map(state::getShard).toList(),
                shard -> RegionRules.listEvacuationTargets(state, shard));
    }

    /** Checks that those of {@code leavingShards} that are not moving fit into their possible targets together. */
    public static String findTotalShortage(
            ClusterState state, List<Shard> leavingShards, Function<Shard, List<Group>> targetFinder) {
        Map<Group, Demand> demands = new HashMap<>();
        state.getGroups().values().forEach(target -> demands.put(target, sumIncomingMoves(state, target)));
        List<Shard> shards = leavingShards.stream()
                .filter(shard -> shard.getMoves().isEmpty())
                .sorted(Comparator.comparingLong(shard -> -shard.getSizeBytes()))
                .toList();
        String shortage = "";
        for (Shard shard : shards) {
            List<Group> targets = targetFinder.apply(shard);
            for (Group target : targets) {
                Demand demand = demands.getOrDefault(target, Demand.NONE).addMove(state, shard, shard.getSizeBytes());
                String targetShortage =
                        findShortage(state, target, demand, group -> demands.getOrDefault(group, Demand.NONE));
                // The last target takes what fits nowhere, so that the result names the whole excess.
                if (targetShortage.isEmpty() || target.id == targets.getLast().id) {
                    demands.put(target, demand);
                    shortage = targetShortage.isEmpty() ? shortage : targetShortage;
                    break;
                }
            }
        }
        return shortage;
    }

    /** Checks that the drain of {@code source} can continue with at least one shard. */
    public static String findDrainBlocker(ClusterState state, Group source) {

        boolean canContinue = !source.getMoves().isEmpty()
                || source.getShardIds().stream()
                        .map(state::getShard)
                        .anyMatch(shard -> RegionRules.listEvacuationTargets(state, shard).stream()
                                .anyMatch(target -> !target.getMoves().isEmpty()
                                        || findMoveShortage(state, shard, target)
                                                .isEmpty()));
        return canContinue ? "" : findDrainShortage(state, source);
    }

    /** Checks that the empty {@code node} can hold the shards of {@code group}, even if its space is low afterwards. */
    public static String findRebuildShortage(ClusterState state, Group group, Node node) {
        return findShortage(
                node,
                sumShards(state, group)
                        .addDemand(sumOtherMembers(state, node, other -> sumIncomingMoves(state, other))),
                0.25);
    }

    private static Demand sumShards(ClusterState state, Group group) {
        long sizeBytes = group.getShardIds().stream()
                .mapToLong(shardId -> state.getShard(shardId).getSizeBytes())
                .sum();
        return new Demand(sizeBytes, group.getShardIds().size());
    }

    /** Returns what the other members of {@code node}'s process will add to its volume: their rebuilds, and their groups' demands. */
    private static Demand sumOtherMembers(ClusterState state, Node node, Function<Group, Demand> demandFinder) {
        Demand demand = Demand.NONE;
        for (String nodeId : node.getProcess().listNodeIds()) {
            Group group = state.findGroupOf(nodeId);
            Node member = state.getNodes().get(nodeId);
            if (group != null && member != null && !nodeId.equals(node.getId())) {
                demand = demand.addDemand(demandFinder.apply(group)).addDemand(sumRebuild(state, group, member));
            }
        }
        return demand;
    }

    private static Demand sumRebuild(ClusterState state, Group group, Node member) {
        RebuildProgress rebuild = member.getStoreHealth().rebuild();
        if (rebuild != null) {
            return new Demand(Math.max(0, rebuild.totalBytes() - rebuild.copiedBytes()), rebuild.remainingShardCount());
        }
        return member.getHeartbeat().isBlank() ? sumShards(state, group) : Demand.NONE;
    }

    /** Checks that {@code node} has the descriptors for {@code shardCount} new, empty shards. */
    public static String findCreationShortage(Node node, int shardCount) {
        return findShortage(node, new Demand(0, shardCount), 0);
    }

    /** Checks that no member of {@code target} is below its margin. */
    public static String findLowSpace(Group target) {
        return target.listNodes(node -> getSpaceLevel(node) != SpaceLevel.NORMAL)
                        .isEmpty()
                ? ""
                : findFirstShortage(target, node -> findShortage(node, Demand.NONE, MOVE_MARGIN_FACTOR));
    }

    /** Checks that a running move may continue to write into {@code target}. */
    public static String findRunningMoveShortage(Group target) {
        String shortage = findLowSpace(target);
        return shortage.isEmpty() ? findFirstShortage(target, CapacityCheck::findCopyShortage) : shortage;
    }

    /** Checks the descriptors for the copies that {@code node} receives, whose file counts are known. */
    private static String findCopyShortage(Node node) {
        NodeCapacity capacity = node.getHeartbeat().capacity();
        return capacity == null || capacity.pendingDescriptorCount() == 0 ? "" : findShortage(node, Demand.NONE, 0);
    }

    public static List<String> listProblems(ClusterState state) {
        List<String> problems = new ArrayList<>();
        for (Node node : state.getNodes().values()) {
            NodeCapacity capacity = node.getHeartbeat().capacity();
            if (capacity == null || !node.isRunning()) {
                continue;
            }
            if (capacity.spaceLevel() != SpaceLevel.NORMAL) {
                problems.add(describeSpace(node, capacity, capacity.minFreeBytes()));
            }
            if (capacity.blockedCopyBytes() > 0) {
                problems.add(
                        "the copy of a shard waits: " + describeSpace(node, capacity, capacity.blockedCopyBytes()));
            }
            String copyShortage = findCopyShortage(node);
            if (!copyShortage.isEmpty()) {
                problems.add("with the shards that it copies, " + copyShortage);
            }
            if (capacity.openDescriptorCount() > capacity.descriptorLimit() / 10 * 9) {
                problems.add(node.getId() + " uses " + capacity.openDescriptorCount() + " of its "
                        + capacity.descriptorLimit() + " file descriptors");
            }
        }
        for (Group group : state.getGroups().values()) {
            String drainBlocker = group.isDraining() ? findDrainBlocker(state, group) : "";
            if (!drainBlocker.isEmpty()) {
                problems.add("the drain of group " + group.id + " waits: " + drainBlocker);
            }
            SpaceLevel level = getGroupSpaceLevel(group);
            if (level != SpaceLevel.NORMAL) {
                problems.add("group " + group.id + " is out of disk space, and refuses "
                        + (level == SpaceLevel.LOW ? "all writes but deletions" : "all writes"));
            }
        }
        return problems;
    }

    private static Demand sumIncomingMoves(ClusterState state, Group target) {
        Demand demand = Demand.NONE;
        for (Move move : target.getMoves()) {
            if (move.getPlan().target().groupId() == target.id
                    && move.getProgress().phase() == Phase.COPYING) {
                Shard shard = state.getShard(move.getPlan().shardId());
                demand = demand.addMove(
                        state,
                        shard,
                        Math.max(shard.getSizeBytes(), move.getProgress().totalBytes())
                                - move.getProgress().copiedBytes());
            }
        }
        return demand;
    }

    private static String findShortage(
            ClusterState state, Group target, Demand demand, Function<Group, Demand> otherDemandFinder) {
        return findFirstShortage(
                target,
                node -> findShortage(
                        node, demand.addDemand(sumOtherMembers(state, node, otherDemandFinder)), MOVE_MARGIN_FACTOR));
    }

    private static String findFirstShortage(Group target, Function<Node, String> shortageFinder) {
        return target.listNodes(Node::isRunning).stream()
                .map(shortageFinder)
                .filter(shortage -> !shortage.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** {@code minFreeFactor} times the node's minimum must stay free. */
    private static String findShortage(Node node, Demand demand, double minFreeFactor) {
        NodeCapacity capacity = node.getHeartbeat().capacity();
        if (capacity == null) {
            return "";
        }
        long requiredBytes = demand.getCopiedBytes(node) + (long) (minFreeFactor * capacity.minFreeBytes());
        if (requiredBytes > capacity.freeBytes()) {
            return describeSpace(node, capacity, requiredBytes);
        }
        return findDescriptorShortage(node, demand, Demand.NONE);
    }

    /** The {@code clones} need their descriptors beside those of the {@code copies}, which include the running ones. */
    private static String findDescriptorShortage(Node node, Demand copies, Demand clones) {
        NodeCapacity capacity = node.getHeartbeat().capacity();
        if (capacity == null) {
            return "";
        }
        // The reserved descriptors are for further connections and table files.
        long requiredCount = capacity.openDescriptorCount()
                + Math.max(capacity.pendingDescriptorCount(), copies.countDescriptors())
                + clones.countDescriptors()
                + Math.min(capacity.descriptorLimit() / 4, MAX_RESERVED_DESCRIPTOR_COUNT);
        return requiredCount <= capacity.descriptorLimit()
                ? ""
                : node.getId() + " needs " + requiredCount + " file descriptors, but its limit is "
                        + capacity.descriptorLimit() + "; raise it with 'ulimit -n' or LimitNOFILE";
    }

    private static String describeSpace(Node node, NodeCapacity capacity, long requiredBytes) {
        return node.getId() + " needs " + formatSize(requiredBytes) + " of free disk space, but has "
                + formatSize(capacity.freeBytes()) + " of " + formatSize(capacity.totalBytes());
    }
}

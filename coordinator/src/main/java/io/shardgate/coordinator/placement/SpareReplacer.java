package io.shardgate.coordinator.placement;

import io.shardgate.coordinator.membership.PlacementPolicy;
import io.shardgate.coordinator.placement.MemberOutages.Outage;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.HostCopies;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.topology.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Replaces members that stay down with spares; see journal/zones-and-spares.md. */
final class SpareReplacer {
    /** All copies share the network between the hosts, so this share of the members may be rebuilt at once. */
    private static final int MAX_REBUILD_PERCENT = 5;

    private static final int MIN_REBUILD_LIMIT = 3;

    /** A node that has just started may be meant for {@code group add}, or may be in a restart loop. */
    private static final long MIN_SPARE_UPTIME_MILLIS = 60_000;

    /** A return discards the spare's copy, so an ordinary restart of the spare must not cause it. */
    private static final long RETURN_DELAY_MILLIS = 30_000;

    private static final int MAX_LISTED_SPARE_COUNT = 5;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final NodeReplacer nodeReplacer;
    private final MemberOutages outages;
    private final StoredDowntimes downtimes;
    private final Consumer<String> actionLog;
    private final long replaceAfterMillis;
    private final List<String> waitReasons = new ArrayList<>();
    private Map<String, Long> neededSinceMillisByNodeId = new HashMap<>();

    SpareReplacer(
            CoordinatorContext context,
            ClusterState state,
            NodeReplacer nodeReplacer,
            MemberOutages outages,
            Consumer<String> actionLog) {
        this.context = context;
        this.state = state;
        this.nodeReplacer = nodeReplacer;
        this.outages = outages;
        this.downtimes = new StoredDowntimes(context, state, outages);
        this.actionLog = actionLog;
        this.replaceAfterMillis = context.settings.placement().replaceAfterMillis();
    }

    List<Node> listSpares() {
        return listNodesWithoutGroup(node -> state.isSpare(node)
                && (!node.isFurtherMember() || context.writer.getFormatLevel() >= FormatLevels.SHARED_PROCESSES));
    }

    List<String> listWaitReasons() {
        return outages.listOutages().isEmpty() ? List.of() : waitReasons;
    }

    void replaceMembers() {
        waitReasons.clear();
        downtimes.updateDowntimes();
        returnFormerMembers();
        if (!outages.getMassOutageReason().isEmpty()) {
            waitReasons.add("no spare replaces a member during a mass outage: " + outages.getMassOutageReason()
                    + "; use 'node replace' for those that will not return");
            return;
        }
        if (outages.listOutages().isEmpty()) {
            return;
        }
        HostCopies copies = HostCopies.countRebuilds(context, state, node -> !outages.isDown(node.getId()));
        List<Node> spares = new ArrayList<>(listSpares());
        for (Outage outage : outages.listOutages()) {
            String nodeId = outage.member().nodeId();
            if (outage.group().getMembership().hasMember(nodeId)) {
                findGroupProblem(outage)
                        .or(() -> tryReplacement(outage, spares, copies))
                        .ifPresent(reason -> waitReasons.add(
                                "group " + outage.group().id + ": the replacement of " + nodeId + " waits: " + reason));
            }
        }
    }

    private static Optional<String> findGroupProblem(Outage outage) {
        Group group = outage.group();
        if (!group.hasQuorumWithout(outage.member().nodeId())) {
            return Optional.of("the other two members must be verified and intact");
        } else if (!group.isExcluded(outage.member().nodeId())) {
            return Optional.of("the primary has not reported it unreachable");
        }
        return Optional.empty();
    }

    /** Starts the replacement, or returns why it waits. */
    private Optional<String> tryReplacement(Outage outage, List<Node> spares, HostCopies copies) {

        int maxRebuildCount = Math.max(MIN_REBUILD_LIMIT, 3 * state.getGroups().size() * MAX_REBUILD_PERCENT / 100);
        Optional<Node> best = spares.stream()
                .filter(spare -> findSpareProblem(outage, spare).isEmpty())
                .min(Comparator.comparing(
                                Node::toMember, PlacementPolicy.createSpareOrder(outage.group(), outage.member()))
                        .thenComparingLong(spare -> -PlacementPolicy.countGroupsInSameProcesses(
                                state, outage.group(), outage.member(), spare))
                        .thenComparingInt(spare -> copies.getCopyCount(spare.toMember()))
                        .thenComparing(Node::getId));
        String downtime = "it has been down for "
                + Math.max(outage.downMillis(), StoredDowntimes.getStoredMillis(outage)) / 1_000 + " s";
        if (spares.isEmpty()) {
            return Optional.of("no spare is running");
        } else if (best.isEmpty()) {
            return Optional.of(spares.stream()
                    .flatMap(spare -> findSpareProblem(outage, spare).stream())
                    .limit(MAX_LISTED_SPARE_COUNT)
                    .collect(Collectors.joining("; ", "no spare is eligible: ", "")));
        } else if (outage.downMillis() < replaceAfterMillis && !downtimes.isOverdue(outage)) {
            return Optional.of(downtime + ", and --replace-after is " + Math.ceilDiv(replaceAfterMillis, 1_000) + " s");
        } else if (copies.getRebuildCount() >= maxRebuildCount) {
            return Optional.of(
                    copies.getRebuildCount() + " members are being rebuilt, and the limit is " + maxRebuildCount);
        }
        Node spare = best.get();
        Optional<String> waitReason = copies.findReachedLimit(PlacementPolicy.substituteMember(
                        outage.group(), outage.member().nodeId(), spare.toMember()))
                .or(() -> replaceMember(outage.group(), outage.member().nodeId(), spare, downtime));
        if (waitReason.isEmpty()) {
            spares.remove(spare);
            copies.addRebuild(outage.group());
        }
        return waitReason;
    }

    private Optional<String> findSpareProblem(Outage outage, Node spare) {
        // An election restarts the uptime too.
        long minUptimeMillis =
                downtimes.isOverdue(outage) && spare.registeredAtMillis < StoredDowntimes.NODE_DISCOVERY_MILLIS
                        ? StoredDowntimes.NODE_DISCOVERY_MILLIS
                        : Math.min(replaceAfterMillis, MIN_SPARE_UPTIME_MILLIS);
        return PlacementPolicy.findSpareProblem(outage.group(), outage.member(), spare.toMember())
                .or(() -> Optional.of(CapacityCheck.findRebuildShortage(state, outage.group(), spare))
                        .filter(shortage -> !shortage.isEmpty()))
                .or(() -> context.getMillis() - spare.registeredAtMillis < minUptimeMillis
                        ? Optional.of(spare.getId() + " has sent heartbeats for less than " + minUptimeMillis + " ms")
                        : Optional.empty());
    }

    /**
     * Gives a position back to its former member, whose disk is listed until the spare is verified, if the spare has
     * failed or no primary can be appointed. A group that has a primary also needs its other follower, because the return
     * needs a new term.
     */
    private void returnFormerMembers() {
        Map<String, Long> neededSinceMillis = new HashMap<>();
        for (Node former : listNodesWithoutGroup(node -> node.getHeartbeat().clusterId() != 0)) {
            Group group = state.findGroupOfDisk(former.getHeartbeat());
            if (group == null) {
                continue;
            }
            findFailedSuccessor(group, former).ifPresent(successorId -> {
                long sinceMillis = neededSinceMillisByNodeId.getOrDefault(former.getId(), context.getMillis());
                neededSinceMillis.put(former.getId(), sinceMillis);
                if (context.getMillis() - sinceMillis >= Math.min(replaceAfterMillis, RETURN_DELAY_MILLIS)) {
                    replaceMember(
                                    group,
                                    successorId,
                                    former,
                                    (outages.isDown(successorId)
                                                    ? "it failed during its rebuild"
                                                    : "its rebuild has no primary")
                                            + ", and the former member is running")
                            .ifPresent(reason -> waitReasons.add(
                                    "group " + group.id + ": the return of " + former.getId() + " waits: " + reason));
                }
            });
        }
        neededSinceMillisByNodeId = neededSinceMillis;
    }

    private Optional<String> findFailedSuccessor(Group group, Node former) {
        return group.getMembership().members().stream()
                .filter(member -> member.diskId() == former.getHeartbeat().diskId())
                .map(Member::nodeId)
                .filter(nodeId -> group.isAppointmentBlocked()
                        ? group.countActivePeers(nodeId) > 0
                        : outages.isDown(nodeId) && group.countActivePeers(nodeId) == 2)
                .filter(nodeId -> group.isExcluded(nodeId) || !group.isServing())
                .findFirst();
    }

    /** Runs the command {@code node replace}, with all its checks, and returns the reason if that changed nothing. */
    private Optional<String> replaceMember(Group group, String oldNodeId, Node newNode, String reason) {
        long requestId = context.createRandomId();
        try {
            // The conflicts that the group already has must not prevent its repair.
            AdminResult result =
                    nodeReplacer.replaceNode(requestId, new ReplaceNode(oldNodeId, newNode.getId(), true, true));
            if (group.getMembership().hasMember(oldNodeId)
                    && result instanceof AdminResult.Pending(String waitReason)) {
                return Optional.of(waitReason);
            }
        } catch (AdminCommandException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        state.requestLog.finishRequest(requestId, new AdminResult.Done(reason));
        context.metrics.replacements.accept(1);
        actionLog.accept(
                "group " + group.id + ": replaced " + oldNodeId + " with " + newNode.getId() + ", because " + reason);
        return Optional.empty();
    }

    private List<Node> listNodesWithoutGroup(Predicate<Node> filter) {
        return state.getNodes().values().stream()
                .filter(node -> state.findGroupOf(node.getId()) == null
                        && node.isRunning()
                        && !node.getHeartbeat().isShuttingDown())
                .filter(filter)
                .sorted(Comparator.comparing(Node::getId))
                .toList();
    }
}

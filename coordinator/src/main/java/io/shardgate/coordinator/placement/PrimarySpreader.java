package io.shardgate.coordinator.placement;

import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.membership.PlacementPolicy;
import io.shardgate.coordinator.metadata.PrimaryPinRecord;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.SpaceLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Switches primaries over, one at a time, from machines and zones with many to those with few. Each switchover needs a
 * difference of two, and one between zones must not unbalance the machines, so none undoes another; see journal/zones-and-spares.md.
 */
final class PrimarySpreader {
    /** The interval between switchovers in the cluster is this fraction of {@code spreadAfterMillis}. */
    private static final int INTERVAL_DIVISOR = 6;

    private static final int MAX_BACKOFF_FACTOR = 64;

    private static final class GroupHistory {
        long term;
        /** How long the group has been healthy in {@code term}, without a stall or low disk space on any member. */
        long stableMillis;
        /** Doubles with each attempt, so that a member that keeps failing as primary is tried ever more rarely. */
        int backoffFactor = 1;
    }

    /** A zone or a machine. */
    private static final class Domain {
        int primaryCount;
        /** The primaries that an operator has switched into the domain. */
        int pinnedCount;
        /** The primaries that an operator has switched out of the domain. */
        int vacatedCount;
        /** Describes an unfit member, whose fault may be that of the whole domain. */
        String unfitReason = "";

        /** The imbalance must not be the operator's work, or other groups would refill a domain that is being vacated. */
        int countExcessOver(Domain target) {
            return (primaryCount - pinnedCount) - (target.primaryCount + target.vacatedCount);
        }
    }

    private record Candidate(Group group, Member target, int countDifference, String reason) {}

    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final Consumer<String> actionLog;
    private final long spreadAfterMillis;
    private final Map<Integer, GroupHistory> historiesByGroupId = new HashMap<>();
    private final Map<Location, Domain> zones =
            new TreeMap<>(Comparator.comparing(Location::region).thenComparing(Location::zone));
    private final Map<String, Domain> machinesByName = new HashMap<>();
    private long switchedAtMillis = CoordinatorContext.NEVER;
    private String waitReason = "";

    PrimarySpreader(
            CoordinatorContext context, ClusterState state, GroupSupervisors supervisors, Consumer<String> actionLog) {
        this.context = context;
        this.state = state;
        this.supervisors = supervisors;
        this.actionLog = actionLog;
        this.spreadAfterMillis = context.settings.placement().spreadAfterMillis();
    }

    String getSummary() {
        int pinnedCount =
                zones.values().stream().mapToInt(zone -> zone.pinnedCount).sum();
        return zones.entrySet().stream()
                        .map(zone -> zone.getKey().formatName() + "=" + zone.getValue().primaryCount)
                        .collect(Collectors.joining(", "))
                + (pinnedCount == 0 ? "" : "; " + pinnedCount + " chosen by an operator")
                + (waitReason.isEmpty() ? "" : "; " + waitReason);
    }

    void spreadPrimaries(long elapsedMillis) {
        zones.clear();
        machinesByName.clear();
        waitReason = "";
        state.getGroups().values().forEach(state.primaryPins::removeEndedPin);
        List<Group> groups = List.copyOf(state.getGroups().values());
        historiesByGroupId.keySet().retainAll(state.getGroups().keySet());
        for (Group group : groups) {
            updateHistory(group, elapsedMillis);
            addToDomains(group, this::getMachine, "on that machine");
            if (hasZones(group)) {
                addToDomains(group, this::getZone, "in that zone");
            }
        }
        for (Candidate candidate : listCandidates(groups)) {
            String problem = findProblem(candidate);
            if (problem.isEmpty()) {
                startSwitchover(candidate);
                return;
            } else if (waitReason.isEmpty()) {
                waitReason = "the switchover of group " + candidate.group().id + " to "
                        + candidate.target().nodeId() + " waits: " + problem;
            }
        }
    }

    private void updateHistory(Group group, long elapsedMillis) {
        GroupHistory history = getHistory(group);
        boolean isStable = history.term == group.getAllocatedTerm()
                && ReportedHealth.isHealthy(group)
                && group.listNodes(node -> node.hasStalledWithin(Node.SILENCE_TIMEOUT_MILLIS)
                                || node.getHeartbeat().isShuttingDown()
                                || CapacityCheck.getSpaceLevel(node) != SpaceLevel.NORMAL)
                        .isEmpty();
        history.term = group.getAllocatedTerm();
        history.stableMillis = isStable ? history.stableMillis + elapsedMillis : 0;
        if (history.stableMillis > 2 * MAX_BACKOFF_FACTOR * spreadAfterMillis) {
            history.backoffFactor = 1;
        }
    }

    private static boolean hasZones(Group group) {
        return group.getMembership().members().stream()
                .allMatch(member -> member.getLocation().hasZone());
    }

    private void addToDomains(Group group, Function<Member, Domain> domainFinder, String relation) {
        Domain primaryDomain = domainFinder.apply(PlacementPolicy.getPrimaryMember(group));
        primaryDomain.primaryCount++;
        PrimaryPinRecord pin = state.primaryPins.findPin(group);
        if (pin != null) {
            primaryDomain.pinnedCount++;
            domainFinder.apply(pin.formerPrimary()).vacatedCount++;
        }
        for (Member member : group.getMembership().members()) {
            String reason = state.unfitNodes.findReason(member.nodeId());
            if (reason != null) {
                domainFinder.apply(member).unfitReason = member.nodeId() + " " + relation + " is unfit: " + reason;
            }
        }
    }

    /** Returns the useful switchovers, the one between the most unequal domains first. */
    private List<Candidate> listCandidates(List<Group> groups) {
        List<Candidate> candidates = new ArrayList<>();
        for (Group group : groups) {
            if (state.primaryPins.findPin(group) == null) {
                group.getMembership().members().forEach(target -> addIfUseful(group, target, candidates));
            }
        }
        candidates.sort(Comparator.comparingInt(Candidate::countDifference).reversed());
        return candidates;
    }

    private void addIfUseful(Group group, Member target, List<Candidate> candidates) {
        Member primary = PlacementPolicy.getPrimaryMember(group);
        Domain sourceMachine = getMachine(primary);
        Domain targetMachine = getMachine(target);
        int machineDifference = sourceMachine.countExcessOver(targetMachine);
        int countDifference = hasZones(group) ? getZone(primary).countExcessOver(getZone(target)) : 0;
        // A primary without a follower in its region needs a round trip to another region for each commit.
        long regionDifference = countMembersInRegion(group, target) - countMembersInRegion(group, primary);
        if (regionDifference > 0 && hasZones(group)) {
            candidates.add(
                    new Candidate(group, target, countDifference, primary.nodeId() + " has no follower in its region"));
        } else if (regionDifference == 0
                && countDifference >= 2
                && (sourceMachine.equals(targetMachine) || sourceMachine.primaryCount > targetMachine.primaryCount)) {
            String reason = "zone=" + primary.getLocation().formatName() + " has " + getZone(primary).primaryCount
                    + " primaries and zone=" + target.getLocation().formatName() + " has "
                    + getZone(target).primaryCount;
            candidates.add(new Candidate(group, target, countDifference, reason));
        } else if (regionDifference == 0 && machineDifference >= 2) {
            String reason = state.hosts.getMachineName(primary) + " has " + sourceMachine.primaryCount
                    + " primaries and " + state.hosts.getMachineName(target) + " has " + targetMachine.primaryCount;
            candidates.add(new Candidate(group, target, machineDifference, reason));
        }
    }

    private String findProblem(Candidate candidate) {
        Group group = candidate.group();
        GroupHistory history = getHistory(group);
        long requiredMillis = history.backoffFactor * spreadAfterMillis;
        if (history.stableMillis < requiredMillis) {
            return "the group has been stable for " + history.stableMillis / 1_000 + " s of "
                    + Math.ceilDiv(requiredMillis, 1_000) + " s";
        } else if (!group.getMoves().isEmpty()
                || supervisors.getSupervisor(group).isSwitching()) {
            return "the group has a running move or switchover";
        } else if (context.getMillis() - switchedAtMillis < getIntervalMillis()) {
            return "another switchover began less than " + getIntervalMillis() + " ms ago";
        }
        return (hasZones(group) ? getZone(candidate.target()) : getMachine(candidate.target())).unfitReason;
    }

    /** The counts must include the result of one switchover before the next one is chosen. */
    private long getIntervalMillis() {
        return Math.max(2 * GroupSupervisor.SWITCHOVER_TIMEOUT_MILLIS, spreadAfterMillis / INTERVAL_DIVISOR);
    }

    private void startSwitchover(Candidate candidate) {
        Group group = candidate.group();
        GroupHistory history = getHistory(group);
        history.stableMillis = 0;
        history.backoffFactor = Math.min(2 * history.backoffFactor, MAX_BACKOFF_FACTOR);
        switchedAtMillis = context.getMillis();
        actionLog.accept("group " + group.id + ": began a switchover to "
                + candidate.target().nodeId() + ", because " + candidate.reason());
        supervisors
                .getSupervisor(group)
                .startAutomaticSwitchover(candidate.target().nodeId(), candidate.reason());
    }

    private static long countMembersInRegion(Group group, Member member) {
        return group.getMembership().members().stream()
                .filter(other -> !other.getLocation().isInOtherRegion(member.getLocation()))
                .count();
    }

    private GroupHistory getHistory(Group group) {
        return historiesByGroupId.computeIfAbsent(group.id, _ -> new GroupHistory());
    }

    private Domain getMachine(Member member) {
        return machinesByName.computeIfAbsent(state.hosts.getMachineName(member), _ -> new Domain());
    }

    private Domain getZone(Member member) {
        return zones.computeIfAbsent(member.getLocation(), _ -> new Domain());
    }
}

package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.NodeHosts;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which nodes may form a group. Commands, spares and members that change their address all follow it. */
public final class PlacementPolicy {
    enum FailureDomain {
        /** No option accepts it, because such a group would lose two copies in each restart. */
        PROCESS(""),
        HOST("--allow-shared-host"),
        ZONE("--allow-shared-zone");

        final String overrideOption;

        FailureDomain(String overrideOption) {
            this.overrideOption = overrideOption;
        }
    }

    /** Two members that one failure could stop together. */
    record Conflict(FailureDomain domain, String description) {}

    private PlacementPolicy() {}

    /** Throws for the first conflict among {@code members} that the operator has not allowed. */
    public static void requireSeparation(
            NodeHosts hosts, List<Member> members, boolean allowsSharedHost, boolean allowsSharedZone)
            throws AdminCommandException {
        for (Conflict conflict : listConflicts(hosts, members)) {
            if (conflict.domain() == FailureDomain.PROCESS) {
                throw new AdminCommandException(conflict.description());
            } else if (!(conflict.domain() == FailureDomain.HOST ? allowsSharedHost : allowsSharedZone)) {
                throw new AdminCommandException(
                        conflict.description() + "; pass " + conflict.domain().overrideOption + " to accept that");
            }
        }
    }

    /** Returns the members that {@code group} would have with {@code newMember} instead of {@code oldNodeId}. */
    public static List<Member> substituteMember(Group group, String oldNodeId, Member newMember) {
        return group.getMembership().members().stream()
                .map(member -> member.nodeId().equals(oldNodeId) ? newMember : member)
                .toList();
    }

    /** Returns why {@code spare} may not replace {@code oldMember} without an operator. A replacement keeps the region, and adds no conflict. */
    public static Optional<String> findSpareProblem(Group group, Member oldMember, Member spare) {
        String region = oldMember.getLocation().region();
        if (!region.isEmpty() && !region.equals(spare.getLocation().region())) {
            return Optional.of(spare.nodeId() + " is not in region=" + region);
        }
        return findAddedConflict(group, oldMember, spare, FailureDomain.PROCESS)
                .or(() -> findAddedConflict(group, oldMember, spare, FailureDomain.HOST))
                .or(() -> findAddedConflict(group, oldMember, spare, FailureDomain.ZONE));
    }

    /** Orders spares by their conflicts. One in the zone of {@code oldMember} comes first among equals, which keeps the zones' sizes. */
    public static Comparator<Member> createSpareOrder(Group group, Member oldMember) {
        return Comparator.comparingInt(
                        (Member spare) -> listConflicts(group.hosts, substituteMember(group, oldMember.nodeId(), spare))
                                .size())
                .thenComparing(spare -> !spare.getLocation().equals(oldMember.getLocation()));
    }

    /** Counts the other groups that have the processes which {@code group} would have with {@code spare}. Moves between them copy nothing. */
    public static long countGroupsInSameProcesses(ClusterState state, Group group, Member oldMember, Node spare) {
        Set<String> processIds =
                listProcessIds(group.hosts, substituteMember(group, oldMember.nodeId(), spare.toMember()));
        return state.listGroupsOfProcess(spare).stream()
                .filter(other -> listProcessIds(
                                group.hosts, other.getMembership().members())
                        .equals(processIds))
                .count();
    }

    public static Set<String> listProcessIds(NodeHosts hosts, List<Member> members) {
        return members.stream()
                .map(member -> hosts.getProcessId(member.nodeId()))
                .collect(Collectors.toSet());
    }

    /**
     * Returns the conflict that a member adds by restarting as {@code process}. A first zone, or another zone at the same
     * address, only corrects the description of a host that has not moved.
     */
    static Optional<String> findRelocationProblem(Group group, Member process) {
        Member listed = group.getMembership().getMember(process.nodeId());
        return listed.address().equals(process.address())
                        || !listed.getLocation().hasZone()
                        || !process.getLocation().hasZone()
                ? Optional.empty()
                : findAddedConflict(group, listed, process, FailureDomain.ZONE);
    }

    /** Returns the zone conflict of a group that spans zones. A group inside one zone was not meant to survive its loss. */
    public static Optional<String> findZoneProblem(Group group) {
        List<Member> members = group.getMembership().members();
        return members.stream().map(Member::getLocation).distinct().count() == 1
                ? Optional.empty()
                : describeConflicts(group.hosts, members, FailureDomain.ZONE).stream()
                        .findFirst();
    }

    /** The first member of a new group becomes its primary, so the machine, and then the zone, with the fewest primaries comes first. */
    public static List<Member> sortByPrimaryCount(NodeHosts hosts, List<Member> members, Collection<Group> groups) {
        List<Member> primaries =
                groups.stream().map(PlacementPolicy::getPrimaryMember).toList();
        Comparator<Member> byMachine = Comparator.comparingLong(member -> primaries.stream()
                .filter(primary -> hosts.getMachineName(primary).equals(hosts.getMachineName(member)))
                .count());
        return members.stream()
                .sorted(byMachine.thenComparingLong(member -> primaries.stream()
                        .filter(primary -> primary.getLocation().isInSameZone(member.getLocation()))
                        .count()))
                .toList();
    }

    /** Returns the last known primary if it is still a member, and otherwise the first member. */
    public static Member getPrimaryMember(Group group) {
        return group.getMembership()
                .members()
                .get(Math.max(0, group.getMembership().findPosition(group.getPrimaryId())));
    }

    private static Optional<String> findAddedConflict(
            Group group, Member oldMember, Member newMember, FailureDomain domain) {
        List<String> before =
                describeConflicts(group.hosts, group.getMembership().members(), domain);
        List<String> after =
                describeConflicts(group.hosts, substituteMember(group, oldMember.nodeId(), newMember), domain);
        return after.size() <= before.size()
                ? Optional.empty()
                : after.stream()
                        .filter(description -> !before.contains(description))
                        .findFirst();
    }

    private static List<String> describeConflicts(NodeHosts hosts, List<Member> members, FailureDomain domain) {
        return listConflicts(hosts, members).stream()
                .filter(conflict -> conflict.domain() == domain)
                .map(Conflict::description)
                .toList();
    }

    private static List<Conflict> listConflicts(NodeHosts hosts, List<Member> members) {
        List<Conflict> conflicts = new ArrayList<>();
        for (int index = 0; index < members.size(); index++) {
            for (Member second : members.subList(index + 1, members.size())) {
                addConflicts(hosts, members.get(index), second, conflicts);
            }
        }
        return conflicts;
    }

    private static void addConflicts(NodeHosts hosts, Member first, Member second, List<Conflict> conflicts) {
        String processId = hosts.getProcessId(first.nodeId());
        if (processId.equals(hosts.getProcessId(second.nodeId()))) {
            conflicts.add(new Conflict(FailureDomain.PROCESS, describeSharing(first, second, "process=" + processId)));
        }
        String host = hosts.findHostName(first);
        if (host != null && host.equals(hosts.findHostName(second))) {
            conflicts.add(new Conflict(FailureDomain.HOST, describeSharing(first, second, "host=" + host)));
        }
        Location location = first.getLocation();
        if (location.isInSameZone(second.getLocation())) {
            conflicts.add(
                    new Conflict(FailureDomain.ZONE, describeSharing(first, second, "zone=" + location.formatName())));
        } else if (location.hasZone() != second.getLocation().hasZone()
                && !location.isInOtherRegion(second.getLocation())) {
            conflicts.add(new Conflict(
                    FailureDomain.ZONE,
                    (location.hasZone() ? second : first).nodeId() + " has no --zone, so it may share that of "
                            + (location.hasZone() ? first : second).nodeId()));
        }
    }

    private static String describeSharing(Member first, Member second, String domainName) {
        return first.nodeId() + " and " + second.nodeId() + " share " + domainName
                + ", whose loss would take two copies of the data";
    }
}

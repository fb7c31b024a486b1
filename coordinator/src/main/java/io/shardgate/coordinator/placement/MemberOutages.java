package io.shardgate.coordinator.placement;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Measures how long each member has been down since the election, and detects a mass outage. */
final class MemberOutages {
    /** An overloaded process can miss heartbeats for a shorter time while it stays connected. */
    private static final long DOWN_SILENCE_MILLIS = 3_000;

    /** A primary excludes an unreachable follower well within this time. */
    private static final long EXCLUSION_TIMEOUT_MILLIS = 10_000;

    private static final int MIN_MASS_OUTAGE_PROCESS_COUNT = 3;
    private static final int MASS_OUTAGE_PERCENT = 10;

    /**
     * A member that has been down, and has not caught up since. Its downtime adds up, so a restart loop does not hide it.
     *
     * @param reachedMillis how long the primary has continuously counted on the member although it sends no heartbeats
     */
    record Outage(Group group, Member member, long downMillis, long reachedMillis) {}

    private final ClusterState state;
    private Map<String, Outage> outagesByNodeId = new LinkedHashMap<>();
    private String massOutageReason = "";

    MemberOutages(ClusterState state) {
        this.state = state;
    }

    /** A mass outage resets every downtime, so that the members that return last from it get the whole delay. */
    void updateOutages(long elapsedMillis) {
        massOutageReason = detectMassOutage();
        Map<String, Outage> updated = new LinkedHashMap<>();
        for (Group group : state.getGroups().values()) {
            for (Member member : group.getMembership().members()) {
                String nodeId = member.nodeId();
                Outage known = outagesByNodeId.getOrDefault(nodeId, new Outage(group, member, 0, 0));
                if (isDown(nodeId)) {
                    long reachedMillis = group.hasQuorumWithout(nodeId) && !group.isExcluded(nodeId)
                            ? known.reachedMillis() + elapsedMillis
                            : 0;
                    boolean isCounted = massOutageReason.isEmpty() && reachedMillis < EXCLUSION_TIMEOUT_MILLIS;
                    updated.put(
                            nodeId,
                            new Outage(
                                    group, member, isCounted ? known.downMillis() + elapsedMillis : 0, reachedMillis));
                } else if (known.downMillis() > 0 && massOutageReason.isEmpty() && !hasCaughtUp(group, nodeId)) {
                    updated.put(nodeId, known);
                }
            }
        }
        outagesByNodeId = updated;
    }

    /** Returns the outages of the members that are down now, longest first. */
    List<Outage> listOutages() {
        return outagesByNodeId.values().stream()
                .filter(outage -> isDown(outage.member().nodeId()))
                .sorted(Comparator.comparingLong(Outage::downMillis).reversed())
                .toList();
    }

    /** Returns an empty string unless so many processes are down that they probably have one cause, and will return. */
    String getMassOutageReason() {
        return massOutageReason;
    }

    boolean isDown(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node == null
                || node.getPeer() == null
                || node.getSilenceMillis() >= DOWN_SILENCE_MILLIS
                || !node.getRefusalReason().isEmpty();
    }

    private boolean hasCaughtUp(Group group, String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node != null && node.isVerified() && !group.isExcluded(nodeId);
    }

    /** Counts processes, because the failure of one takes all of its members, and is no mass outage. */
    private String detectMassOutage() {
        Map<Location, Set<String>> processIdsByZone = new HashMap<>();
        Map<Location, Set<String>> downIdsByZone = new LinkedHashMap<>();
        for (Group group : state.getGroups().values()) {
            for (Member member : group.getMembership().members()) {
                String processId = state.hosts.getProcessId(member.nodeId());
                processIdsByZone
                        .computeIfAbsent(member.getLocation(), _ -> new HashSet<>())
                        .add(processId);
                if (isDown(member.nodeId())) {
                    downIdsByZone
                            .computeIfAbsent(member.getLocation(), _ -> new HashSet<>())
                            .add(processId);
                }
            }
        }
        int totalCount = processIdsByZone.values().stream().mapToInt(Set::size).sum();
        String noun = totalCount == 3 * state.getGroups().size() ? " members" : " storage processes";
        for (Map.Entry<Location, Set<String>> zone : downIdsByZone.entrySet()) {
            int downCount = zone.getValue().size();
            int processCount =
                    processIdsByZone.getOrDefault(zone.getKey(), Set.of()).size();
            if (zone.getKey().hasZone() && downCount >= 2 && 2 * downCount > processCount) {
                return downCount + " of the " + processCount + noun + " in zone="
                        + zone.getKey().formatName() + " are down";
            }
        }
        int downCount = downIdsByZone.values().stream().mapToInt(Set::size).sum();
        return downCount >= MIN_MASS_OUTAGE_PROCESS_COUNT && 100 * downCount > MASS_OUTAGE_PERCENT * totalCount
                ? downCount + " of the cluster's " + totalCount + noun + " are down"
                : "";
    }
}

package io.shardgate.coordinator.state;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.topology.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * No automatic rebuild or move starts that would give a host more than {@code --max-copies-per-host} copies. A copy counts on the host of each
 * member of its groups. A rebuild does not wait for moves, because its group lacks a copy of the data. An instance is a snapshot.
 */
public final class HostCopies {
    private final int maxCopyCount;
    private final Map<String, Integer> copyCountsByHostName = new HashMap<>();
    private final NodeHosts hosts;
    private int rebuildCount;

    private HostCopies(CoordinatorContext context, ClusterState state) {
        maxCopyCount = context.settings.placement().maxCopiesPerHost();
        hosts = state.hosts;
    }

    /** Counts the blank members that satisfy {@code isRunning}, whatever has caused their rebuild. */
    public static HostCopies countRebuilds(CoordinatorContext context, ClusterState state, Predicate<Node> isRunning) {
        HostCopies copies = new HostCopies(context, state);
        for (Group group : state.getGroups().values()) {
            group.listNodes(node -> node.getHeartbeat().isBlank() && isRunning.test(node))
                    .forEach(_ -> copies.addRebuild(group));
        }
        return copies;
    }

    public static HostCopies countRebuildsAndMoves(CoordinatorContext context, ClusterState state) {
        HostCopies copies = countRebuilds(context, state, Node::isRunning);
        state.getGroups().values().forEach(group -> group.getMoves().forEach(_ -> copies.addCopy(group)));
        return copies;
    }

    public int getRebuildCount() {
        return rebuildCount;
    }

    public int getCopyCount(Member member) {
        return copyCountsByHostName.getOrDefault(hosts.findHostName(member), 0);
    }

    public void addRebuild(Group group) {
        rebuildCount++;
        addCopy(group);
    }

    public void addCopy(Group group) {
        streamHostNames(group.getMembership().members())
                .forEach(name -> copyCountsByHostName.merge(name, 1, Integer::sum));
    }

    public boolean canAddCopy(Group group) {
        return findReachedLimit(group.getMembership().members()).isEmpty();
    }

    /** Describes a host of {@code members} that can take no further copy. */
    public Optional<String> findReachedLimit(List<Member> members) {
        return copyCountsByHostName.isEmpty()
                ? Optional.empty()
                : streamHostNames(members)
                        .filter(name -> copyCountsByHostName.getOrDefault(name, 0) >= maxCopyCount)
                        .findFirst()
                        .map(name -> "host=" + name + " has " + copyCountsByHostName.get(name)
                                + " copies, and --max-copies-per-host is " + maxCopyCount);
    }

    private Stream<String> streamHostNames(List<Member> members) {
        return members.stream().flatMap(member -> Stream.ofNullable(hosts.findHostName(member)));
    }
}

package io.shardgate.coordinator.state;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The health of a group that operators see. Moves and repairs use {@link Group#isHealthy}, so they continue during lag. */
public final class ReportedHealth {
    /** Above the routers' default request timeout, so every write that has waited this long has failed. */
    private static final long MAX_COMMIT_STALL_MILLIS = 2_000;

    private ReportedHealth() {}

    /** Returns whether the group commits writes. {@link Group#isServing} stays true when a primary loses its followers. */
    public static boolean isCommitting(Group group) {
        Node primary = group.findServingPrimary();
        return primary != null
                && (hasConnectedFollower(group, primary) || primary.hasCommittedWithin(MAX_COMMIT_STALL_MILLIS))
                && primary.getHeartbeat().commitStallMillis() < MAX_COMMIT_STALL_MILLIS;
    }

    /** An idle group has no commit that could stall, but its primary keeps sending to the followers. */
    private static boolean hasConnectedFollower(Group group, Node primary) {
        return !group.listNodes(node -> !node.equals(primary)
                        && group.isCurrentMember(node)
                        && node.getHeartbeat().primarySilenceMillis() < MAX_COMMIT_STALL_MILLIS)
                .isEmpty();
    }

    public static boolean isHealthy(Group group) {
        return group.isHealthy() && group.listNodes(Node::isLagging).isEmpty();
    }

    /** Returns why the group is not healthy, or an empty string. */
    public static String describeProblem(Group group) {
        Stream<String> lagProblems = group.listNodes(node -> node.isVerified() && node.isLagging()).stream()
                .map(node -> node.lag.describeLag(node.getId()));
        return Stream.concat(Stream.of(group.describeProblem()), lagProblems)
                .filter(problem -> !problem.isEmpty())
                .collect(Collectors.joining("; "));
    }
}

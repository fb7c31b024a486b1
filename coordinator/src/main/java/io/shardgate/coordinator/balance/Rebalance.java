package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.state.Group;
import io.shardgate.core.admin.AdminResult;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One run of {@code balancer rebalance}. It moves no shard twice, so it ends even if the load keeps changing. It lasts only while a command polls
 * it, so it needs no stored state: the command starts another one on the next coordinator.
 */
final class Rebalance {
    private static final long POLL_TIMEOUT_MILLIS = 5_000;

    final long startMillis;
    private final Set<Long> requestIds = new HashSet<>();
    private long lastPollMillis;
    private int startedMoveCount;
    private AdminResult result = new AdminResult.Pending("planning the moves");

    Rebalance(long nowMillis) {
        startMillis = nowMillis;
    }

    AdminResult pollResult(long requestId, long nowMillis) {
        requestIds.add(requestId);
        lastPollMillis = nowMillis;
        return result;
    }

    boolean hasResultFor(long requestId) {
        return result instanceof AdminResult.Done && requestIds.contains(requestId);
    }

    boolean isRunning(long nowMillis) {
        return result instanceof AdminResult.Pending && nowMillis - lastPollMillis < POLL_TIMEOUT_MILLIS;
    }

    void countStartedMove() {
        startedMoveCount++;
    }

    /** Ends the run once the planners have had every group at their disposal, and have started no move. */
    void finishRound(Collection<Group> groups, List<String> impasses) {
        int runningMoveCount = groups.stream()
                .mapToInt(group -> group.listOutgoingMoves().size())
                .sum();
        Optional<Group> unavailable = groups.stream()
                .filter(group -> !group.isDraining() && (!group.isHealthy() || group.getShardReports() == null))
                .findFirst();
        if (runningMoveCount > 0) {
            result = new AdminResult.Pending(
                    runningMoveCount + " moves are running, and " + startedMoveCount + " have started");
        } else if (unavailable.isPresent()) {
            result = new AdminResult.Pending("groupId=" + unavailable.get().id + " is not ready for moves: "
                    + unavailable.get().describeProblem());
        } else {
            result = new AdminResult.Done("The rebalance has ended after " + startedMoveCount + " moves"
                    + impasses.stream()
                            .filter(impasse -> !impasse.isEmpty())
                            .map(impasse -> "; " + impasse)
                            .collect(Collectors.joining()));
        }
    }
}

package io.shardgate.coordinator.move;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.ControlMessage.ShardReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard that two groups serve is stopped on both, and keeps its route. Within one history, a move or a forced recovery explains any second
 * claim, so a conflict shows that directories were copied back without a restore. Only the operator knows which history is valid.
 */
public final class ShardConflicts {
    private record Conflict(int shardId, int ownerId, int claimantId) {}

    private final ClusterState state;
    private final Set<Integer> reportingGroupIds = new HashSet<>();
    private final List<Conflict> conflicts = new ArrayList<>();
    private boolean hasVerdict;

    ShardConflicts(ClusterState state) {
        this.state = state;
    }

    /** Compares the {@code reports} of {@code claimant} with the last ones of the owners in the shard map. */
    void compareReports(Group claimant, List<ShardReport> reports) {
        conflicts.removeIf(conflict -> conflict.claimantId() == claimant.id || state.isRemoved(conflict.claimantId()));
        for (ShardReport claim : reports) {
            for (Shard shard :
                    claim.isServed() ? state.listOverlappingShards(claim.route().shardId()) : List.<Shard>of()) {
                if (shard.getRoute().groupId() != claimant.id
                        && streamOwnerClaims(shard)
                                .anyMatch(owned ->
                                        !isSuperseded(shard, owned, claim) && !isSuperseded(shard, claim, owned))) {
                    IntStream.of(shard.id, claim.route().shardId())
                            .distinct()
                            .forEach(shardId -> conflicts.add(
                                    new Conflict(shardId, shard.getRoute().groupId(), claimant.id)));
                }
            }
        }
        reportingGroupIds.add(claimant.id);
        hasVerdict = hasVerdict
                || !conflicts.isEmpty()
                || reportingGroupIds.containsAll(state.getGroups().keySet());
    }

    public boolean isContested(int shardId) {
        return !conflicts.isEmpty() && conflicts.stream().anyMatch(conflict -> conflict.shardId() == shardId);
    }

    /** Returns null until this coordinator has found a conflict or has the reports of every group, so that an election restarts no shard. */
    public @Nullable List<Integer> findContestedShardIds() {
        return hasVerdict ? conflicts.stream().map(Conflict::shardId).toList() : null;
    }

    public List<String> listProblems() {
        return conflicts.stream()
                .map(conflict -> "shard " + conflict.shardId() + " is stopped, because the groups " + conflict.ownerId()
                        + " and " + conflict.claimantId()
                        + " both claim it; data directories were copied back without 'cluster restore'")
                .toList();
    }

    private Stream<ShardReport> streamOwnerClaims(Shard shard) {
        return Stream.ofNullable(state.getGroups().get(shard.getRoute().groupId()))
                .flatMap(owner -> Stream.ofNullable(owner.getShardReports()))
                .flatMap(List::stream)
                .filter(report -> report.isServed() && report.route().shardId() == shard.id);
    }

    /** Returns whether a move out of the group of {@code earlier}, or a forced recovery without that group, explains {@code later}. */
    private static boolean isSuperseded(Shard shard, ShardReport earlier, ShardReport later) {
        boolean isMoving = shard.getMoves().stream()
                        .map(Move::getPlan)
                        .anyMatch(plan ->
                                plan.source().groupId() == earlier.route().groupId())
                || (earlier.move() != null && !Move.isFinal(earlier.move().phase()));
        boolean isRecovered = later.lostRanges().stream()
                .anyMatch(range -> !range.isRestart() && !earlier.lostRanges().contains(range));
        return earlier.route().generation() < later.route().generation() && (isMoving || isRecovered);
    }
}

package io.shardgate.storage.scrub;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which shard is due for a scrub. */
final class ScrubSchedule {
    /** A scrub does not directly follow a restart, a move or an unsuccessful scrub of its shard. */
    private static final long MAX_START_DELAY_MILLIS = 3_600_000;

    /** A disputed shard is unavailable until a scrub ends the dispute. */
    private static final long DISPUTE_START_DELAY_MILLIS = 10_000;

    /** When this process first saw the group own the shard, and when it last saw its scrub begin or first saw the shard. */
    private record ShardTimes(long ownedNanos, long attemptNanos) {}

    private final NodeContext context;
    private final GroupState state;
    private final Map<Integer, ShardTimes> timesByShardId = new HashMap<>();
    private final Set<Integer> requestedShardIds = new HashSet<>();
    private boolean wasLastShardDisputed;

    ScrubSchedule(NodeContext context, GroupState state) {
        this.context = context;
        this.state = state;
    }

    /** Notes the shards that the group has gained or lost. */
    void updateShards() {
        timesByShardId.keySet().removeIf(shardId -> {
            ShardState shard = state.findShard(shardId);
            return shard == null || !shard.getPhase().isOwner();
        });
        for (ShardState shard : state.listShards()) {
            if (shard.getPhase().isOwner()) {
                getTimes(shard);
            }
        }
    }

    /** Makes the shard due until its next scrub begins. */
    void requestScrub(int shardId) {
        requestedShardIds.add(shardId);
    }

    void recordAttempt(ShardState shard) {
        requestedShardIds.remove(shard.getShardId());
        wasLastShardDisputed = shard.isDisputed();
        timesByShardId.put(shard.getShardId(), new ShardTimes(getTimes(shard).ownedNanos(), context.getNanoTime()));
    }

    /**
     * Disputed and other shards alternate. Within each kind the oldest attempt goes first, so that a shard whose scrubs fail does not delay the others.
     * A shard that matches {@code hasUnconfirmedCopy} does not wait for the interval.
     */
    Optional<ShardState> findDueShard(Predicate<ShardState> hasUnconfirmedCopy) {
        return state.listShards().stream()
                .filter(shard -> isDue(shard, hasUnconfirmedCopy))
                .max(Comparator.comparing((ShardState shard) -> shard.isDisputed() != wasLastShardDisputed)
                        .thenComparingLong(this::getAttemptAgeMillis));
    }

    /** Returns the longest time for which an owned shard has had no successful scrub. */
    long getMaxAgeMillis() {
        return state.listShards().stream()
                .filter(shard -> shard.getPhase().isOwner())
                .mapToLong(this::getAgeMillis)
                .max()
                .orElse(0);
    }

    private boolean isDue(ShardState shard, Predicate<ShardState> hasUnconfirmedCopy) {
        long intervalMillis = context.settings().scrub().intervalMillis();
        boolean isUrgent = shard.isDisputed() || requestedShardIds.contains(shard.getShardId());
        long delayMillis = isUrgent ? DISPUTE_START_DELAY_MILLIS : MAX_START_DELAY_MILLIS;
        return shard.getPhase() == ShardPhase.OWNED
                && !shard.hasDamagedMember()
                && getAttemptAgeMillis(shard) >= Math.min(intervalMillis, delayMillis)
                && (shard.getScrubResult().timeMillis() == 0
                        || getAgeMillis(shard) >= intervalMillis
                        || isUrgent
                        || hasUnconfirmedCopy.test(shard));
    }

    /** A time in the future comes from a wrong clock, and must not postpone the next scrub. */
    private long getAgeMillis(ShardState shard) {
        long timeMillis = shard.getScrubResult().timeMillis();
        return timeMillis == 0
                ? (context.getNanoTime() - getTimes(shard).ownedNanos()) / MILLISECOND
                : Math.abs(context.environment().getWallClockMillis() - timeMillis);
    }

    private long getAttemptAgeMillis(ShardState shard) {
        return (context.getNanoTime() - getTimes(shard).attemptNanos()) / MILLISECOND;
    }

    private ShardTimes getTimes(ShardState shard) {
        return timesByShardId.computeIfAbsent(
                shard.getShardId(), _ -> new ShardTimes(context.getNanoTime(), context.getNanoTime()));
    }
}

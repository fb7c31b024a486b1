package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ReceiptMessage.ReceiptExpiry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Lets the primaries discard only the receipts from before the last time at which every member of every group was current. */
public final class ReceiptRetention {
    private static final long INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);

    /** The operator has this long to repeat the check once a recovered group is healthy. A recovery may have ended just before the election. */
    private static final long HOLD_MILLIS = TimeUnit.MINUTES.toMillis(30);

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<Integer, Long> currentAtMillisByGroupId = new HashMap<>();
    private final Set<Integer> recoveredGroupIds = new HashSet<>();
    private long nextExpiryMillis = HOLD_MILLIS;

    ReceiptRetention(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    public void handleTick() {
        long nowMillis = context.getMillis();
        for (Group group : state.getGroups().values()) {
            if (ReportedHealth.isHealthy(group) || (group.getShardIds().isEmpty() && !group.isRebuilding())) {
                currentAtMillisByGroupId.put(group.id, nowMillis);
                if (recoveredGroupIds.remove(group.id)) {
                    nextExpiryMillis = nowMillis + HOLD_MILLIS;
                }
            } else if (group.isRecovering()) {
                recoveredGroupIds.add(group.id);
            }
        }
        if (nowMillis < nextExpiryMillis) {
            return;
        }
        nextExpiryMillis = nowMillis + INTERVAL_MILLIS;
        if (context.writer.getFormatLevel() >= FormatLevels.TRANSACTION_RECEIPTS
                && currentAtMillisByGroupId
                        .keySet()
                        .containsAll(state.getGroups().keySet())) {
            long currentAtMillis = state.getGroups().keySet().stream()
                    .mapToLong(groupId -> currentAtMillisByGroupId.getOrDefault(groupId, 0L))
                    .reduce(nowMillis, Math::min);
            state.getGroups()
                    .values()
                    .forEach(group -> group.sendToPrimary(new ReceiptExpiry(nowMillis - currentAtMillis)));
        }
    }
}

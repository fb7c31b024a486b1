package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.RecoveryRecords;
import io.shardgate.coordinator.state.ReportedHealth;
import io.shardgate.core.message.ReceiptMessage.ReceiptExpiry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Lets the primaries discard only the receipts from before the last time at which every member of every group was current. */
public final class ReceiptRetention {
    private static final long INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);

    /** The operator has this long to repeat the check once a recovered group is healthy. */
    private static final long HOLD_MILLIS = TimeUnit.MINUTES.toMillis(30);

    /** The hold is counted down in the metadata in these steps, so an election loses at most one. */
    private static final long HOLD_STEP_MILLIS = TimeUnit.SECONDS.toMillis(5);

    private final CoordinatorContext context;
    private final ClusterState state;

    /** Has only the groups that have been current since the election and the last forced recovery. */
    private final Map<Integer, Long> currentAtMillisByGroupId = new HashMap<>();

    private long holdStepStartMillis;
    private long nextExpiryMillis;

    /** The first expiry frees only what a former coordinator should have freed, because this one has yet to measure the members' lag. */
    private long extraAgeMillis = INTERVAL_MILLIS;

    ReceiptRetention(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
        // A new cluster has no receipts.
        this.nextExpiryMillis = state.getGroups().isEmpty() ? INTERVAL_MILLIS : 0;
    }

    public void handleTick() {
        long nowMillis = context.getMillis();
        for (Group group : state.getGroups().values()) {
            if (isCurrent(group)) {
                currentAtMillisByGroupId.put(group.id, nowMillis);
            }
        }
        RecoveryRecords records = state.recoveryRecords;
        if (records.hasRecoveryAfterReceiptHold()
                || state.getGroups().values().stream().anyMatch(Group::isRecovering)) {
            records.setReceiptHoldMillis(HOLD_MILLIS);
            currentAtMillisByGroupId.clear();
        }
        if (currentAtMillisByGroupId.isEmpty()
                || !currentAtMillisByGroupId
                        .keySet()
                        .containsAll(state.getGroups().keySet())) {
            holdStepStartMillis = nowMillis;
        } else if (records.getReceiptHoldMillis() > 0) {
            if (nowMillis - holdStepStartMillis >= HOLD_STEP_MILLIS) {
                holdStepStartMillis = nowMillis;
                records.setReceiptHoldMillis(records.getReceiptHoldMillis() - HOLD_STEP_MILLIS);
            }
        } else if (nowMillis >= nextExpiryMillis) {
            sendExpiry(nowMillis);
        }
    }

    /** The shard reports name the forced recoveries that old or lost metadata lacks. */
    private static boolean isCurrent(Group group) {
        return group.getShardIds().isEmpty()
                ? !group.isRebuilding()
                : ReportedHealth.isHealthy(group) && group.getShardReports() != null;
    }

    private void sendExpiry(long nowMillis) {
        long currentAtMillis = state.getGroups().keySet().stream()
                .mapToLong(groupId -> currentAtMillisByGroupId.getOrDefault(groupId, 0L))
                .reduce(nowMillis, Math::min);
        ReceiptExpiry expiry = new ReceiptExpiry(nowMillis - currentAtMillis + extraAgeMillis);
        state.getGroups().values().forEach(group -> group.sendToPrimary(expiry));
        nextExpiryMillis = nowMillis + INTERVAL_MILLIS;
        extraAgeMillis = 0;
    }
}

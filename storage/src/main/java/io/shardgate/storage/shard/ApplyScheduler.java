package io.shardgate.storage.shard;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;

/**
 * Applies the committed writes of a node's replicas to the cache, for about 300 microseconds at a time. Reads do not wait for
 * that, because they also consult the tail.
 */
final class ApplyScheduler {
    /** In bytes of the tail, which are a deterministic measure of the time. */
    static final int MAX_STEP_BYTES = 512 << 10;

    private final ArrayDeque<ShardApplier> pendingAppliers = new ArrayDeque<>();
    private final CoalescedTask nextStep;
    private final long stepBytes;
    private boolean isStarted;
    private long storeDelayNanos;

    ApplyScheduler(NodeContext context) {
        nextStep = new CoalescedTask(context.environment(), this::applyCommittedWrites);
        stepBytes = Math.min(MAX_STEP_BYTES, context.settings().tailBytes() / 16);
    }

    /** Returns how much one step may copy to the cache. */
    long getStepBytes() {
        return stepBytes;
    }

    /** Returns false during the recovery, which applies and stores the writes on its own thread. */
    boolean isStarted() {
        return isStarted;
    }

    void markStarted() {
        isStarted = true;
    }

    long getStoreDelayNanos() {
        return storeDelayNanos;
    }

    void setStoreDelayNanos(long delayNanos) {
        storeDelayNanos = delayNanos;
    }

    void addApplier(ShardApplier applier) {
        pendingAppliers.add(applier);
    }

    void applyCommittedWrites() {
        for (long remainingBytes = stepBytes; isStarted && !pendingAppliers.isEmpty(); ) {
            if (remainingBytes <= 0) {
                // Unlike a deferred task, a timer runs after the replies are flushed and the sockets are read again.
                nextStep.scheduleRun(0);
                return;
            }
            remainingBytes -= pendingAppliers.remove().runScheduledStep(remainingBytes);
        }
    }
}

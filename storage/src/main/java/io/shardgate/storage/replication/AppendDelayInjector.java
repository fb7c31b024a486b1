package io.shardgate.storage.replication;

import static io.shardgate.storage.NodeContext.MILLISECOND;

import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.storage.NodeContext;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Delays a follower's appends, in order, for {@code fault lag}. Without a delay it passes them on at once. */
final class AppendDelayInjector {
    private static final long MAX_POLL_INTERVAL_NANOS = 50 * MILLISECOND;

    private record DelayedAppend(Append append, long arrivalNanos) {}

    private final NodeContext context;
    private final Consumer<Append> receiver;
    private final CoalescedTask releaseTask;
    private final ArrayDeque<DelayedAppend> delayedAppends = new ArrayDeque<>();
    private long delayNanos;

    AppendDelayInjector(NodeContext context, Consumer<Append> receiver) {
        this.context = context;
        this.receiver = receiver;
        this.releaseTask = new CoalescedTask(context.environment(), this::releaseAppends);
    }

    void setDelayNanos(long newDelayNanos) {
        delayNanos = newDelayNanos;
        releaseAppends();
    }

    void submitAppend(Append append) {
        if (delayNanos == 0) {
            receiver.accept(append);
        } else {
            delayedAppends.add(new DelayedAppend(append, context.getNanoTime()));
            releaseAppends();
        }
    }

    void discardAppends() {
        delayedAppends.clear();
    }

    private void releaseAppends() {
        while (!delayedAppends.isEmpty()) {
            long waitNanos = delayedAppends.element().arrivalNanos() + delayNanos - context.getNanoTime();
            if (waitNanos > 0) {
                releaseTask.scheduleRun(Math.clamp(waitNanos, MILLISECOND, MAX_POLL_INTERVAL_NANOS));
                return;
            }
            receiver.accept(delayedAppends.remove().append());
        }
    }
}

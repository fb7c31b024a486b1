package io.shardgate.storage.log;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Delays events, in order, for {@code fault lag}. Without a delay it passes them on at once. */
public final class DelayInjector<T> {
    private static final long MAX_POLL_INTERVAL_NANOS = 50 * NodeContext.MILLISECOND;

    private record DelayedEvent<T>(T event, long arrivalNanos) {}

    private final NodeContext context;
    private final Consumer<T> receiver;
    private final CoalescedTask releaseTask;
    private final ArrayDeque<DelayedEvent<T>> delayedEvents = new ArrayDeque<>();
    private long delayNanos;

    public DelayInjector(NodeContext context, Consumer<T> receiver) {
        this.context = context;
        this.receiver = receiver;
        this.releaseTask = new CoalescedTask(context.environment(), this::releaseEvents);
    }

    public long getDelayNanos() {
        return delayNanos;
    }

    public void setDelayNanos(long newDelayNanos) {
        delayNanos = newDelayNanos;
        releaseEvents();
    }

    public void submitEvent(T event) {
        if (delayNanos == 0) {
            receiver.accept(event);
        } else {
            delayedEvents.add(new DelayedEvent<>(event, context.getNanoTime()));
            releaseEvents();
        }
    }

    public void discardEvents() {
        delayedEvents.clear();
    }

    private void releaseEvents() {
        while (!delayedEvents.isEmpty()) {
            long waitNanos = delayedEvents.element().arrivalNanos() + delayNanos - context.getNanoTime();
            if (waitNanos > 0) {
                releaseTask.scheduleRun(Math.clamp(waitNanos, NodeContext.MILLISECOND, MAX_POLL_INTERVAL_NANOS));
                return;
            }
            receiver.accept(delayedEvents.remove().event());
        }
    }
}

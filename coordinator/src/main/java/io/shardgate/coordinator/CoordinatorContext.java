package io.shardgate.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;

/** The services of one elected coordinator. Its timers and write callbacks never run after {@link #cancelTasks}. */
final class CoordinatorContext {
    /** A time before every other, from which an interval can still be computed without overflow. */
    static final long NEVER = Long.MIN_VALUE / 2;

    final CoordinatorSettings settings;
    final CoordinatorMetrics metrics;
    final MetadataWriter writer;
    final int quorumSize;
    final int coordinatorCount;
    private final Environment environment;
    private final long electedAtNanos;
    private boolean isStopped;

    CoordinatorContext(
            Environment environment, MetadataStore store, CoordinatorSettings settings, CoordinatorMetrics metrics) {
        this.environment = environment;
        this.settings = settings;
        this.metrics = metrics;
        this.electedAtNanos = environment.getNanoTime();
        this.quorumSize = store.getQuorumSize();
        this.coordinatorCount = store.getCoordinatorCount();
        this.writer = new MetadataWriter(store, this::createCoalescedTask);
    }

    /** Returns monotonic milliseconds since the election. */
    long getMillis() {
        return NANOSECONDS.toMillis(environment.getNanoTime() - electedAtNanos);
    }

    int getMaxFormatLevel() {
        return environment.getMaxFormatLevel();
    }

    long getWallClockMillis() {
        return environment.getWallClockMillis();
    }

    /** Returns a positive random number. */
    long createRandomId() {
        return environment.getRandom().nextLong(1, Long.MAX_VALUE);
    }

    void scheduleTask(long delayMillis, Runnable task) {
        environment.scheduleTask(MILLISECONDS.toNanos(delayMillis), () -> runUnlessStopped(task));
    }

    CoalescedTask createCoalescedTask(Runnable task) {
        return new CoalescedTask(environment, () -> runUnlessStopped(task));
    }

    void cancelTasks() {
        isStopped = true;
    }

    private void runUnlessStopped(Runnable task) {
        if (!isStopped) {
            task.run();
        }
    }
}

package io.shardgate.coordinator.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.backup.store.ArchiveCall;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.TaskScope;
import io.shardgate.core.topology.Location;
import java.util.function.Consumer;

/** The services of one elected coordinator. Its timers and write callbacks never run after {@link #cancelTasks}. */
public final class CoordinatorContext {
    /** A time before every other, from which an interval can still be computed without overflow. */
    public static final long NEVER = Long.MIN_VALUE / 2;

    public final CoordinatorSettings settings;
    public final CoordinatorMetrics metrics;
    public final MetadataWriter writer;
    public final ProcessClock clock;
    public final ObjectStore.Factory objectStores;
    public final int quorumSize;
    public final int coordinatorCount;
    private final Environment environment;
    private final long electedAtNanos;
    private final long metadataEpoch;
    private final long uptimeId;
    private final TaskScope tasks;

    public CoordinatorContext(
            Environment environment,
            MetadataStore store,
            CoordinatorSettings settings,
            CoordinatorMetrics metrics,
            ObjectStore.Factory objectStores,
            long metadataEpoch,
            long uptimeId) {
        this.objectStores = objectStores;
        this.environment = environment;
        this.tasks = new TaskScope(environment);
        this.clock = new ProcessClock(environment);
        this.settings = settings;
        this.metrics = metrics;
        this.metadataEpoch = metadataEpoch;
        this.uptimeId = uptimeId;
        this.electedAtNanos = environment.getNanoTime();
        this.quorumSize = store.getQuorumSize();
        this.coordinatorCount = store.getCoordinatorCount();
        this.writer = new MetadataWriter(store, this::createCoalescedTask);
    }

    /** Returns monotonic milliseconds since the election. */
    public long getMillis() {
        return NANOSECONDS.toMillis(environment.getNanoTime() - electedAtNanos);
    }

    /** Returns a number that is not 0. If an entry was stored with the same one, the metadata has lost no acknowledged write since. */
    public long getMetadataEpoch() {
        return metadataEpoch;
    }

    /** See {@link MetadataStore.Listener#handleElected}. */
    public long getUptimeId() {
        return uptimeId;
    }

    public int getMaxFormatLevel() {
        return environment.getMaxFormatLevel();
    }

    public int getCommonFormatLevel() {
        return environment.getCommonFormatLevel();
    }

    public void probeOutdatedClients() {
        environment.probeOutdatedClients();
    }

    public long getWallClockMillis() {
        return environment.getWallClockMillis();
    }

    public long getWallClockSeconds() {
        return MILLISECONDS.toSeconds(getWallClockMillis());
    }

    /** Returns a positive random number. */
    public long createRandomId() {
        return environment.getRandom().nextLong(1, Long.MAX_VALUE);
    }

    public void scheduleTask(long delayMillis, Runnable task) {
        tasks.scheduleTask(MILLISECONDS.toNanos(delayMillis), task);
    }

    public CoalescedTask createCoalescedTask(Runnable task) {
        return tasks.createCoalescedTask(task);
    }

    /** See {@link ArchiveCall#startCall}. */
    public <T> void callArchive(ArchiveCall<T> call, Consumer<T> callback, Consumer<String> failureCallback) {
        ArchiveCall.startCall(
                environment,
                call,
                result -> scheduleTask(0, () -> callback.accept(result)),
                reason -> scheduleTask(0, () -> failureCallback.accept(reason)));
    }

    public Location getLocation() {
        return environment.getLocation();
    }

    public void cancelTasks() {
        tasks.cancelTasks();
    }
}

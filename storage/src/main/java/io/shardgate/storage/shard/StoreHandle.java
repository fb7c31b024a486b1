package io.shardgate.storage.shard;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointFailedException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.storage.runtime.NodeContext;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's use of its store. It keeps the store open while it has users, and records the first damage that any meets. */
public final class StoreHandle {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreHandle.class);

    private record Outcome<T>(Optional<T> result, @Nullable String damage) {}

    private final NodeContext context;
    private final @Nullable ShardStore store;
    private final Runnable damageListener;
    private volatile @Nullable String damage;
    private int useCount;
    private @Nullable Runnable closeAction;

    /** A missing {@code store} counts as damaged from the start, without a call of {@code damageListener}. */
    StoreHandle(NodeContext context, @Nullable ShardStore store, Runnable damageListener) {
        this.context = context;
        this.store = store;
        this.damageListener = damageListener;
        this.damage = store == null ? "the store is missing or quarantined" : null;
    }

    /** Returns why the store must not be used any more, or null. */
    public @Nullable String getDamage() {
        return damage;
    }

    /** Takes the store out of use for good. Only the first call has an effect. */
    public void reportDamage(String reason) {
        if (damage == null) {
            damage = reason;
            damageListener.run();
        }
    }

    /** Runs {@code task} on a worker thread. The result is empty if the store is damaged by then, or the task meets damage. */
    public <T> void runTask(WorkerLane lane, Function<ShardStore, Optional<T>> task, Consumer<Optional<T>> callback) {
        retainStore();
        context.environment().runBlocking(lane, () -> callTask(task), outcome -> {
            if (outcome.damage() != null) {
                reportDamage(outcome.damage());
            }
            callback.accept(outcome.result());
            releaseStore();
        });
    }

    /** Like {@link #runTask}. The action has succeeded unless {@code callback} finds the store damaged. */
    void runAction(WorkerLane lane, Consumer<ShardStore> action, Runnable callback) {
        runTask(
                lane,
                openStore -> {
                    action.accept(openStore);
                    return Optional.empty();
                },
                _ -> callback.run());
    }

    void createCheckpoint(Consumer<CheckpointLocation> callback, Consumer<String> failureCallback) {
        Function<ShardStore, Optional<Runnable>> task = openStore -> {
            try {
                CheckpointLocation checkpoint = openStore.createCheckpoint();
                return Optional.of(() -> callback.accept(checkpoint));
            } catch (CheckpointFailedException e) {
                LOGGER.error("Cannot create a checkpoint", e);
                return Optional.of(() -> failureCallback.accept(String.valueOf(e.getMessage())));
            }
        };
        runTask(
                WorkerLane.MAINTENANCE,
                task,
                continuation -> continuation.ifPresentOrElse(
                        Runnable::run, () -> failureCallback.accept(requireNonNull(damage))));
    }

    /** Keeps the store open until {@link #releaseStore}. */
    public void retainStore() {
        useCount++;
    }

    public void releaseStore() {
        Runnable action = closeAction;
        if (--useCount == 0 && action != null) {
            closeAction = null;
            action.run();
        }
    }

    /** Runs {@code action} when the last user has released the store. */
    void runWhenUnused(Runnable action) {
        closeAction = action;
        retainStore();
        releaseStore();
    }

    /** Reports the damage that the store's background work has found. */
    void pollDamage() {
        String reason = getStore().findDamage();
        if (reason != null) {
            reportDamage(reason);
        }
    }

    ShardStore getStore() {
        return requireNonNull(store);
    }

    private <T> Outcome<T> callTask(Function<ShardStore, Optional<T>> task) {
        try {
            return new Outcome<>(damage == null ? task.apply(getStore()) : Optional.empty(), null);
        } catch (StoreDamageException e) {
            return new Outcome<>(Optional.empty(), e.getReason());
        }
    }
}

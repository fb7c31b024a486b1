package io.shardgate.storage.shard;

import io.shardgate.core.topology.CheckpointLocation;
import org.jspecify.annotations.Nullable;

/** One checkpoint of a replica, which this member serves from its creation until {@link #closeExport}. */
public final class CheckpointExport {
    private final ReplicaSet replicas;
    private final ShardReplica replica;
    private @Nullable CheckpointLocation checkpoint;
    private @Nullable String failure;
    private boolean hasStarted;
    private boolean isClosed;

    public CheckpointExport(ReplicaSet replicas, ShardReplica replica) {
        this.replicas = replicas;
        this.replica = replica;
    }

    /** Creates a checkpoint with the writes that are committed now. {@code changeListener} runs after each step, until the close. */
    public void startExport(Runnable changeListener) {
        Runnable notifier = () -> {
            if (isClosed) {
                deleteCheckpoint();
            } else {
                changeListener.run();
            }
        };
        if (!replica.isDamaged() && !replica.getRows().writeBack().isLagging()) {
            hasStarted = true;
            notifier.run();
        }
        replica.runWhenApplied(() -> {
            hasStarted = true;
            notifier.run();
            if (!isClosed) {
                replica.getHandle()
                        .createCheckpoint(
                                created -> {
                                    checkpoint = created;
                                    notifier.run();
                                },
                                reason -> {
                                    failure = reason;
                                    notifier.run();
                                });
            }
        });
    }

    /** Returns false while the creation waits for a store that lags behind the log. */
    public boolean hasStarted() {
        return hasStarted;
    }

    /** Returns null before the creation and after the close. */
    public @Nullable CheckpointLocation getCheckpoint() {
        return checkpoint;
    }

    /** Returns why the checkpoint cannot be served, or null. It shares its files, and therefore any damage, with the store. */
    public @Nullable String findFailure() {
        return failure != null ? failure : replica.getHandle().getDamage();
    }

    public void closeExport() {
        isClosed = true;
        deleteCheckpoint();
    }

    private void deleteCheckpoint() {
        if (checkpoint != null) {
            replicas.deleteCheckpoint(checkpoint);
            checkpoint = null;
        }
    }
}

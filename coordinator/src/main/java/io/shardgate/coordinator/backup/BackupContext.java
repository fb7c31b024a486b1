package io.shardgate.coordinator.backup;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.core.message.BackupMessage;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the parts of one {@link BackupRun} or restore share. Its timers and reply handlers end with the run or the election. */
final class BackupContext {
    final CoordinatorContext coordinator;
    final ClusterState state;
    final BackupSettings settings;

    /** The last point that the coordinator has read or written, or an empty string. */
    String lastPointName = "";

    private final Map<Long, Consumer<BackupMessage>> replyHandlers = new HashMap<>();
    private boolean isStopped;

    BackupContext(CoordinatorContext coordinator, ClusterState state, BackupSettings settings) {
        this.coordinator = coordinator;
        this.state = state;
        this.settings = settings;
    }

    /** Returns a new request ID, whose replies {@code handler} receives until {@link #closeRequest}. */
    <T extends BackupMessage> long openRequest(Class<T> replyType, Consumer<T> handler) {
        long requestId = coordinator.createRandomId();
        replyHandlers.put(requestId, reply -> handler.accept(replyType.cast(reply)));
        return requestId;
    }

    /** Returns whether the request was open. */
    boolean closeRequest(long requestId) {
        return replyHandlers.remove(requestId) != null;
    }

    void handleReply(long requestId, BackupMessage reply) {
        replyHandlers.getOrDefault(requestId, _ -> {}).accept(reply);
    }

    void scheduleTask(long delayMillis, Runnable task) {
        coordinator.scheduleTask(Math.max(0, delayMillis), () -> runUnlessStopped(task));
    }

    <T> void callArchive(ArchiveFunction<T> function, Consumer<T> callback, Consumer<String> failureCallback) {
        coordinator.callArchive(
                () -> function.applyTo(
                        ClusterArchive.openArchive(coordinator.objectStores, settings.url(), settings.clusterId())),
                result -> runUnlessStopped(() -> callback.accept(result)),
                reason -> runUnlessStopped(() -> failureCallback.accept(reason)));
    }

    /** Returns the IDs in ascending order. */
    Set<Integer> listShardIds() {
        return state.getShards().stream().map(shard -> shard.id).collect(Collectors.toCollection(TreeSet::new));
    }

    long getMillis() {
        return coordinator.getMillis();
    }

    /** Returns whether a hold needs a round trip between regions. */
    boolean hasSeveralRegions() {
        return Stream.concat(
                                Stream.of(coordinator.getLocation()),
                                state.getGroups().values().stream()
                                        .flatMap(group -> group.getMembership().members().stream())
                                        .map(Member::getLocation))
                        .map(Location::region)
                        .filter(region -> !region.isEmpty())
                        .distinct()
                        .count()
                > 1;
    }

    void stopTasks() {
        isStopped = true;
    }

    private void runUnlessStopped(Runnable task) {
        if (!isStopped) {
            task.run();
        }
    }

    interface ArchiveFunction<T> {
        T applyTo(ClusterArchive archive) throws IOException;
    }
}

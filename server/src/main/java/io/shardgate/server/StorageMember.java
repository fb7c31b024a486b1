package io.shardgate.server;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.StorageNode;
import io.shardgate.transport.Deadline;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.StallReporter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run of a member: its storage node and its checkpoint transfer service, each on its own event loop. */
final class StorageMember {
    private static final long MIN_POLL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final StorageProcessSettings settings;
    private final MemberSlot slot;
    private final FileDisk disk;
    private final NettyEnvironment transferEnvironment;
    private final NettyEnvironment environment;
    private volatile @Nullable StorageNode node;

    /** Only the event loop uses it. */
    private boolean wasPrimaryAtShutdown;

    StorageMember(
            StorageProcessSettings settings,
            MemberSlot slot,
            FileDisk disk,
            NettyEnvironment transferEnvironment,
            NettyEnvironment environment) {
        this.settings = settings;
        this.slot = slot;
        this.disk = disk;
        this.transferEnvironment = transferEnvironment;
        this.environment = environment;
    }

    /** Recovers from the disk, and opens the ports. The members of a process do this concurrently. */
    void startMember(NodeResources resources) {
        resources.watchdog().watchStartUp(slot.nodeId, disk, environment);
        try {
            startStateMachines(resources);
            resources.watchdog().watchEnvironment(environment);
            resources.watchdog().watchEnvironment(transferEnvironment);
        } catch (RuntimeException e) {
            slot.recordFailure(e);
            throw e;
        } finally {
            resources.watchdog().finishStartUp(slot.nodeId);
        }
    }

    private void startStateMachines(NodeResources resources) {
        HostPort listenAddress = settings.getListenAddress(slot.index);
        transferEnvironment.startStateMachine(
                () -> disk.createTransferService(transferEnvironment, transferEnvironment));
        transferEnvironment.startListener(listenAddress.addPortOffset(FileDisk.TRANSFER_PORT_OFFSET));
        environment.shareWorkers(resources.workers());
        environment.prioritizeThreads(WorkerLane.LOG);
        environment.startWorkers(
                WorkerLane.APPLY, WorkerLane.MAINTENANCE, WorkerLane.READ, WorkerLane.BULK_READ, WorkerLane.BACKGROUND);
        StorageNode startedNode = environment.startStateMachine(() -> new StorageNode(
                environment,
                disk,
                settings.createStorageSettings(slot.index),
                resources.shares().get(slot.index),
                new ObjectStores(),
                new ProcessClock(environment)));
        slot.inheritIncarnations(
                environment.callAsync(startedNode::getStatus).join().continuityId());
        environment.startListener(listenAddress);
        new StallReporter(
                        transferEnvironment,
                        environment,
                        slot.nodeId,
                        settings.process().coordinatorAddresses())
                .startReports();
        node = startedNode;
    }

    String getNodeId() {
        return slot.nodeId;
    }

    CompletableFuture<Boolean> checkReadiness() {
        return environment.callAsync(getNode()::isReady);
    }

    void beginShutdown() {
        environment.execute(() -> {
            wasPrimaryAtShutdown = getNode().isPrimary();
            getNode().beginShutdown();
        });
    }

    /** The new primary's appointment may need this member's answer to the fence, so stepping down is not enough. */
    boolean waitForHandover(Deadline deadline) {
        return waitUntil(
                current -> !current.isPrimary()
                        && (!wasPrimaryAtShutdown || current.getStatus().route() != null),
                deadline);
    }

    void requestFlush() {
        environment.execute(getNode()::requestFlush);
    }

    boolean waitForFlush(Deadline deadline) {
        return waitUntil(StorageNode::isFlushComplete, deadline);
    }

    /** Polls {@code condition} on the event loop, at least once. Returns false after {@code deadline} or a failure. */
    private boolean waitUntil(Predicate<StorageNode> condition, Deadline deadline) {
        try {
            return deadline.waitUntil(() -> environment
                    .callAsync(() -> condition.test(getNode()))
                    .orTimeout(Math.max(deadline.getRemainingNanos(), MIN_POLL_TIMEOUT_NANOS), TimeUnit.NANOSECONDS)
                    .join());
        } catch (CompletionException e) {
            return false;
        }
    }

    private StorageNode getNode() {
        return requireNonNull(node);
    }
}

package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.InjectLag;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.simulator.disk.DiskHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.storage.StorageNode;
import io.shardgate.storage.runtime.StorageSettings;
import java.util.function.Consumer;

/** A machine that runs a StorageNode, and is or was a member of one group. */
public final class StorageHost extends DiskHost {
    private static final Peer DISCARDING_PEER = new Peer() {
        @Override
        public void sendMessage(Message message) {}

        @Override
        public boolean isWritable() {
            return true;
        }
    };

    final SharedProcess sharedProcess;
    private final int groupId;
    private final SimulatedCluster cluster;

    /** Starts at the default of {@code --third-copy-interval}. */
    private long thirdCopyIntervalNanos = 20 * MILLISECOND;

    StorageHost(SimulatedCluster cluster, int groupId, String nodeId, SharedProcess sharedProcess) {
        super(cluster.getNetwork(), nodeId, cluster.getSettings().disk(), cluster.diskObservers);
        this.groupId = groupId;
        this.cluster = cluster;
        this.sharedProcess = sharedProcess;
    }

    private StorageSettings createSettings() {
        StorageLimits limits = cluster.getSettings().limits();
        return new StorageSettings(
                getNodeId(),
                getAddress(),
                cluster.coordinatorAddresses,
                limits.requestIdRetentionMillis(),
                true,
                limits.tailBytes(),
                limits.rowCacheBytes(),
                limits.logCacheBytes(),
                limits.retainedLogBytes(),
                limits.pinnedLogBytes(),
                limits.scrub(),
                thirdCopyIntervalNanos);
    }

    /** Applies from the next start. */
    public void setThirdCopyIntervalNanos(long intervalNanos) {
        thirdCopyIntervalNanos = intervalNanos;
    }

    @Override
    protected StateMachine createStateMachine(SimulatedProcess newProcess) {
        ProcessClock clock =
                new ProcessClock(newProcess, cluster.getSettings().limits().getClockConfirmationMillis());
        return new StorageNode(
                newProcess,
                openDisk(newProcess),
                createSettings(),
                sharedProcess.openShare(this),
                cluster.getArchive().createFactory(newProcess),
                clock);
    }

    @Override
    protected void discardCluster() {
        replaceImage(new DiskImage());
    }

    @Override
    protected RecordLifetime getRecordLifetime() {
        return cluster.getRecordLifetime();
    }

    public int getGroupId() {
        return groupId;
    }

    /** Returns the status of the running node. */
    public Heartbeat getStatus() {
        return getNode().getStatus();
    }

    public boolean isVerified() {
        return isRunning() && getStatus().isVerified() && !getStatus().isBlank();
    }

    public boolean isReady() {
        return isRunning() && getNode().isReady();
    }

    public void injectLag(long applyDelayNanos, long receiveDelayNanos, long syncDelayNanos) {
        callNode(target -> target.handleMessage(
                DISCARDING_PEER, new InjectLag(1, applyDelayNanos, receiveDelayNanos, syncDelayNanos)));
    }

    public void beginShutdown() {
        callNode(StorageNode::beginShutdown);
    }

    private StorageNode getNode() {
        return (StorageNode) requireNonNull(getProcess()).getStateMachine();
    }

    private void callNode(Consumer<StorageNode> call) {
        SimulatedProcess process = getProcess();
        if (process != null) {
            process.runEvent(() -> call.accept(getNode()));
        }
    }

    /** Flushes the stores, as the last step before an exit on SIGTERM. */
    public void requestFlush() {
        callNode(StorageNode::requestFlush);
    }

    public boolean isFlushComplete() {
        return getNode().isFlushComplete();
    }
}

package io.shardgate.storage;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.clock.ClockHistoryTracker;
import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.clock.OutvotedClocks;
import io.shardgate.core.clock.ProcessClock;
import io.shardgate.core.clock.RemoteClock;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.ProcessShare;
import io.shardgate.storage.runtime.SpaceGuard;
import io.shardgate.storage.runtime.StorageSettings;
import org.jspecify.annotations.Nullable;

/** The state machine of a storage node. */
public final class StorageNode implements StateMachine {
    private final NodeContext context;
    private final ObjectStore.Factory objectStores;
    private @Nullable RunningNode running;

    public StorageNode(
            Environment environment,
            Disk disk,
            StorageSettings settings,
            ProcessShare share,
            ObjectStore.Factory objectStores,
            ProcessClock clock) {
        this.objectStores = objectStores;
        this.context = new NodeContext(
                environment,
                disk,
                settings,
                clock,
                new RemoteClock(),
                new OutvotedClocks(),
                new ClockHistoryTracker(clock.getConfirmationMillis()),
                new SpaceGuard(environment, disk, share),
                share);
        clock.registerMetrics();
        GroupClock.loadClasses();
    }

    @Override
    public void handleStart() {
        running = new RunningNode(context, objectStores);
        running.startNode();
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        if (message instanceof RelayMessage relayMessage) {
            requireNonNull(running).getCoordinatorRoute().handleMessage(sender, relayMessage, this::handleMessage);
            return;
        } else if (message instanceof HeartbeatAck ack) {
            context.coordinatorClock().recordReading(ack.clock(), context.getNanoTime());
        }
        requireNonNull(running).handleMessage(sender, message);
    }

    @Override
    public void handleDisconnect(Peer peer) {
        requireNonNull(running).handleDisconnect(peer);
    }

    @Override
    public long getClusterId() {
        return running == null ? 0 : running.getClusterId();
    }

    /** Returns the heartbeat that a started node would send now, with its shard reports. */
    public Heartbeat getStatus() {
        return requireNonNull(running).createHeartbeat(true);
    }

    /** Returns whether the node is verified and in contact with its group, or is a registered spare. */
    public boolean isReady() {
        return running != null && (running.isReady() || running.isRegisteredSpare());
    }

    public boolean isPrimary() {
        return running != null && running.isPrimary();
    }

    /** Asks the coordinator to move the primary role elsewhere. */
    public void beginShutdown() {
        requireNonNull(running).beginShutdown();
    }

    /** Starts to flush the stores, so that the next start need not replay the log. */
    public void requestFlush() {
        requireNonNull(running).getCompactor().requestFlush();
    }

    public boolean isFlushComplete() {
        return requireNonNull(running).getCompactor().isFlushComplete();
    }
}

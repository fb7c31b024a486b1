package io.shardgate.coordinator;

import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.InjectLag;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.StoreHealth;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The storage process that holds a node ID, as its latest heartbeat describes it. */
final class Node {
    /** 500 ms above the heartbeat interval of an idle node. No failover depends on this timeout alone. */
    static final long SILENCE_TIMEOUT_MILLIS = 800;

    private final CoordinatorContext context;
    final FollowerLag lag;
    Heartbeat heartbeat;
    long heardAtMillis;
    final long registeredAtMillis;

    @Nullable
    Peer peer;

    /** When the process last reported a stall of its event loop. */
    long stalledAtMillis = CoordinatorContext.NEVER;

    long acknowledgedAtMillis = CoordinatorContext.NEVER;
    long refusedAtMillis = CoordinatorContext.NEVER;
    /** Why the process may not act as a member; otherwise empty. */
    String refusalReason = "";

    boolean isGrantPending;

    /** An operator has accepted that the process joins in the zone of another member. */
    boolean isSharedZoneAllowed;

    /** The shards in the data directory; absent until a heartbeat has listed them. */
    @Nullable
    List<Integer> storedShardIds;
    /** The last incarnation that claimed this node ID while this process held it. */
    long duplicateIncarnation;

    long duplicateSeenAtMillis;
    InjectLag injectedLag = new InjectLag(0, 0, 0, 0);

    @Nullable
    FaultReply faultReply;

    Node(CoordinatorContext context, Heartbeat heartbeat) {
        this.context = context;
        this.heartbeat = heartbeat;
        this.lag = new FollowerLag(heartbeat.isLagging(), context.getMillis());
        this.registeredAtMillis = context.getMillis();
    }

    String getId() {
        return heartbeat.nodeId();
    }

    Member toMember() {
        return new Member(getId(), heartbeat.address(), heartbeat.location());
    }

    long getSilenceMillis() {
        return context.getMillis() - heardAtMillis;
    }

    boolean isRunning() {
        return peer != null && getSilenceMillis() < SILENCE_TIMEOUT_MILLIS;
    }

    boolean hasStalledWithin(long periodMillis) {
        return context.getMillis() - stalledAtMillis < periodMillis;
    }

    /** Returns whether the process can answer a fence. */
    boolean isActive() {
        return isRunning() && refusalReason.isEmpty() && heartbeat.hasJoined();
    }

    /** Returns whether the process is verified, and has stored a member list that names its disk. */
    boolean isVerified() {
        return isActive() && heartbeat.isVerified() && !heartbeat.isBlank();
    }

    boolean hasStoredShards() {
        return storedShardIds != null && !storedShardIds.isEmpty();
    }

    boolean isLagging() {
        return lag.isLagging();
    }

    boolean isDamaged() {
        return !getStoreHealth().damagedStores().isEmpty();
    }

    StoreHealth getStoreHealth() {
        return Objects.requireNonNullElse(heartbeat.storeHealth(), StoreHealth.INTACT);
    }

    boolean isPrimaryOf(long term) {
        GroupRoute route = heartbeat.route();
        return heartbeat.hasJoined()
                && heartbeat.term() == term
                && route != null
                && route.term() == term
                && route.primary().nodeId().equals(getId());
    }

    void sendMessage(Message message) {
        if (peer != null && peer.isWritable()) {
            peer.sendMessage(message);
        }
    }
}

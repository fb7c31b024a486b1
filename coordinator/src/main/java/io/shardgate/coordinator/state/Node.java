package io.shardgate.coordinator.state;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.InjectLag;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ProcessDescription;
import io.shardgate.core.topology.StoreHealth;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The member of a storage process that holds a node ID, as its latest heartbeat describes it. */
public final class Node {
    /** 500 ms above the heartbeat interval of an idle node. No failover depends on this timeout alone. */
    public static final long SILENCE_TIMEOUT_MILLIS = 800;

    private final CoordinatorContext context;
    public final FollowerLag lag;
    Heartbeat heartbeat;
    long lastHeartbeatMillis;
    long committedAtMillis = CoordinatorContext.NEVER;
    public final long registeredAtMillis;

    /** The last heartbeat before which the process was not active. */
    long activeSinceMillis;

    @Nullable
    Peer peer;

    /** When the process last reported a stall of its event loop. */
    long stalledAtMillis = CoordinatorContext.NEVER;

    long reconnectedAtMillis = CoordinatorContext.NEVER;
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
    /** The committed pool catalog; absent until a heartbeat has included it. */
    @Nullable
    PoolCatalog pools;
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

    public Heartbeat getHeartbeat() {
        return heartbeat;
    }

    public long getLastHeartbeatMillis() {
        return lastHeartbeatMillis;
    }

    public @Nullable Peer getPeer() {
        return peer;
    }

    public String getRefusalReason() {
        return refusalReason;
    }

    public boolean isGrantPending() {
        return isGrantPending;
    }

    public void setGrantPending(boolean isGrantPending) {
        this.isGrantPending = isGrantPending;
    }

    public boolean isSharedZoneAllowed() {
        return isSharedZoneAllowed;
    }

    public void setSharedZoneAllowed(boolean isSharedZoneAllowed) {
        this.isSharedZoneAllowed = isSharedZoneAllowed;
    }

    public @Nullable List<Integer> getStoredShardIds() {
        return storedShardIds;
    }

    public InjectLag getInjectedLag() {
        return injectedLag;
    }

    public void setInjectedLag(InjectLag injectedLag) {
        this.injectedLag = injectedLag;
    }

    public @Nullable FaultReply getFaultReply() {
        return faultReply;
    }

    public void setFaultReply(@Nullable FaultReply faultReply) {
        this.faultReply = faultReply;
    }

    public String getId() {
        return heartbeat.nodeId();
    }

    public ProcessDescription getProcess() {
        ProcessDescription process = heartbeat.process();
        return process == null ? new ProcessDescription(getId(), 1, "") : process;
    }

    /** Returns whether the node is not the first member of its process. */
    public boolean isFurtherMember() {
        return !getProcess().processId().equals(getId());
    }

    public Member toMember() {
        return new Member(getId(), heartbeat.address(), heartbeat.location());
    }

    public long getSilenceMillis() {
        return context.getMillis() - lastHeartbeatMillis;
    }

    public boolean isRunning() {
        return peer != null && getSilenceMillis() < SILENCE_TIMEOUT_MILLIS;
    }

    boolean hasCommittedWithin(long periodMillis) {
        return context.getMillis() - committedAtMillis < periodMillis;
    }

    public boolean hasStalledWithin(long periodMillis) {
        return context.getMillis() - stalledAtMillis < periodMillis;
    }

    /** Returns whether the heartbeats have resumed after a long gap within {@code periodMillis}. */
    public boolean hasReconnectedWithin(long periodMillis) {
        return context.getMillis() - reconnectedAtMillis < periodMillis;
    }

    /** Returns whether the process can answer a fence. */
    public boolean isActive() {
        return isRunning() && refusalReason.isEmpty() && heartbeat.hasJoined();
    }

    boolean hasBeenActiveFor(long periodMillis) {
        return isActive() && lastHeartbeatMillis - activeSinceMillis >= periodMillis;
    }

    /** Returns whether the process is verified, and has stored a member list that names its disk. */
    public boolean isVerified() {
        return isActive() && heartbeat.isVerified() && !heartbeat.isBlank();
    }

    public @Nullable PoolCatalog getPools() {
        return pools;
    }

    public boolean hasStoredShards() {
        return storedShardIds != null && !storedShardIds.isEmpty();
    }

    public boolean isLagging() {
        return lag.isLagging();
    }

    public boolean isDamaged() {
        return !getStoreHealth().damagedStores().isEmpty();
    }

    public StoreHealth getStoreHealth() {
        return Objects.requireNonNullElse(heartbeat.storeHealth(), StoreHealth.INTACT);
    }

    public boolean isPrimaryOf(long term) {
        GroupRoute route = heartbeat.route();
        return heartbeat.hasJoined()
                && heartbeat.term() == term
                && route != null
                && route.term() == term
                && route.primary().nodeId().equals(getId());
    }

    public void sendMessage(Message message) {
        if (peer != null && peer.isWritable()) {
            peer.sendMessage(message);
        }
    }
}

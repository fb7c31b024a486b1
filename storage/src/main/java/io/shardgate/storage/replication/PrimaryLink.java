package io.shardgate.storage.replication;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.TickTimer;
import io.shardgate.storage.state.LocalMember;

/** A follower's connection to its primary: when it last heard from it, and the roles that it has announced. */
final class PrimaryLink {
    private final NodeContext context;
    private final LocalMember member;
    private final Role.Listener listener;

    private Peer peer;
    private GroupRoute route;
    private long contactNanos;
    private long silentTickCount;
    private boolean isSyncFollower;
    private boolean isAsyncFollowerLagging;
    private boolean isDisconnected;

    PrimaryLink(NodeContext context, LocalMember member, Role.Listener listener, Peer peer, GroupRoute route) {
        this.context = context;
        this.member = member;
        this.listener = listener;
        this.peer = peer;
        this.route = route;
        this.isSyncFollower = route.syncFollower().nodeId().equals(member.getNodeId());
        this.contactNanos = context.getNanoTime();
    }

    GroupRoute getRoute() {
        return route;
    }

    boolean isSyncFollower() {
        return isSyncFollower;
    }

    boolean isAsyncFollowerLagging() {
        return isAsyncFollowerLagging;
    }

    boolean isDisconnected() {
        return isDisconnected;
    }

    long getContactNanos() {
        return contactNanos;
    }

    /**
     * Returns the time since the primary's last message, but at most one idle tick interval for each tick since then. A
     * follower whose own event loop was stalled has not read its socket, so that time is no evidence against the primary.
     */
    long getSilenceNanos() {
        return Math.min(context.getNanoTime() - contactNanos, silentTickCount * TickTimer.IDLE_INTERVAL_NANOS);
    }

    void sendMessage(ReplicationMessage message) {
        peer.sendMessage(message);
    }

    void recordContact(Peer sender) {
        peer = sender;
        silentTickCount = 0;
        contactNanos = context.getNanoTime();
        if (isDisconnected) {
            isDisconnected = false;
            listener.handleRoleChange();
        }
    }

    void handleDisconnect(Peer closedPeer) {
        if (closedPeer.equals(peer) && !isDisconnected) {
            isDisconnected = true;
            listener.handleRoleChange();
        }
    }

    void handleTick() {
        silentTickCount++;
    }

    void updateRoles(Append append) {
        isAsyncFollowerLagging = append.isAsyncFollowerLagging();
        if (append.roleVersion() > route.roleVersion()) {
            boolean isSwapped = append.isSyncFollower() != isSyncFollower;
            isSyncFollower = append.isSyncFollower();
            route = new GroupRoute(
                    route.groupId(),
                    route.term(),
                    append.roleVersion(),
                    route.primary(),
                    findCurrentAddress(isSwapped ? route.asyncFollower() : route.syncFollower()),
                    findCurrentAddress(isSwapped ? route.syncFollower() : route.asyncFollower()),
                    route.groupIdentity());
        }
    }

    private Member findCurrentAddress(Member known) {
        Membership membership = requireNonNull(member.getMembership());
        return membership.hasMember(known.nodeId())
                ? membership.getMember(known.nodeId()).toRouteMember()
                : known;
    }
}

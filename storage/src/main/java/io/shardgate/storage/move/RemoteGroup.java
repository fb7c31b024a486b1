package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import org.jspecify.annotations.Nullable;

/** The other group of a move. Messages go to its primary while that answers, and otherwise to all of its members. */
final class RemoteGroup {
    private static final long SILENCE_NANOS = 200 * MILLISECOND;

    private final MoveContext context;
    private GroupRoute route;
    private @Nullable Peer primary;
    private long lastMessageNanos;

    RemoteGroup(MoveContext context, GroupRoute route) {
        this.context = context;
        this.route = route;
        this.lastMessageNanos = context.getNanoTime();
    }

    GroupRoute getRoute() {
        return route;
    }

    long getSilenceNanos() {
        return context.getNanoTime() - lastMessageNanos;
    }

    void updateRoute(GroupRoute other) {
        if (other.groupId() == route.groupId() && other.isNewerThan(route)) {
            route = other;
        }
    }

    void recordContact(Peer sender) {
        primary = sender;
        lastMessageNanos = context.getNanoTime();
    }

    /** A primary that is cut off from its group stays silent, so that the other group looks for its successor. */
    void sendMessage(MoveMessage message) {
        if (context.primary().isIsolated()) {
            return;
        }
        if (primary != null && getSilenceNanos() < SILENCE_NANOS) {
            primary.sendMessage(message);
        } else {
            route.listMembers().forEach(member -> context.sendToMember(member, message));
        }
    }
}

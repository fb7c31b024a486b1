package io.shardgate.router.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.message.TimingMessage.ReadFloor;
import io.shardgate.core.runtime.Environment;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a group's members about a sequence that a session will see without getting a token for it. A lagging member then answers
 * no token read of that shard from older data, whichever router sends it.
 */
public final class FloorAnnouncer {
    /** Exceeds a round trip between regions, and is less than a stall. */
    private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

    private record Announcement(List<Node> unconfirmedNodes, Runnable callback) {}

    private final Environment environment;
    private final Map<Long, Announcement> announcementsById = new HashMap<>();
    private long lastAnnouncementId;

    public FloorAnnouncer(Environment environment) {
        this.environment = environment;
    }

    /** Runs {@code callback} once each responsive member has confirmed {@code floor}, or has turned out to be silent. */
    public void announceFloor(Group group, ReadFloor floor, Runnable callback) {
        long announcementId = ++lastAnnouncementId;
        List<Node> unconfirmedNodes = new ArrayList<>();
        for (Role role : Role.values()) {
            Node node = group.getNode(role);
            if (node.health == Node.Health.RESPONSIVE) {
                unconfirmedNodes.add(node);
            }
            if (node.health == Node.Health.RESPONSIVE || node.peer.isWritable()) {
                node.peer.sendMessage(new Ping(announcementId, floor));
            }
        }
        long startNanos = environment.getNanoTime();
        announcementsById.put(announcementId, new Announcement(unconfirmedNodes, callback));
        environment.scheduleTask(unconfirmedNodes.isEmpty() ? 0 : TIMEOUT_NANOS, () -> {
            for (Node node : unconfirmedNodes) {
                if (node.health == Node.Health.RESPONSIVE && node.lastMessageNanos - startNanos <= 0) {
                    node.health = Node.Health.SILENT;
                }
            }
            finishAnnouncement(announcementId);
        });
    }

    public void handleReply(Node node, PingReply reply) {
        Announcement announcement = announcementsById.get(reply.pingId());
        if (announcement != null
                && announcement.unconfirmedNodes().remove(node)
                && announcement.unconfirmedNodes().isEmpty()) {
            finishAnnouncement(reply.pingId());
        }
    }

    private void finishAnnouncement(long announcementId) {
        Announcement announcement = announcementsById.remove(announcementId);
        if (announcement != null) {
            announcement.callback().run();
        }
    }
}

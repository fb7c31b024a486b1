package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRefusal;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.core.message.ReplicationMessage.ReadLoadReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import java.util.List;

/** A follower in one term. It passes its primary's messages to a {@link FollowerSession}, which copies the log. */
public final class Follower implements Role {
    /** Above the heartbeat interval of an idle primary. */
    private static final long OVERDUE_HEARTBEAT_NANOS = 400 * MILLISECOND;

    private final NodeContext context;
    private final Listener listener;
    private final PrimaryLink primary;
    private final FollowerSession session;

    Follower(NodeContext context, MemberData data, Listener listener, Peer sender, PrimaryAnnouncement announcement) {
        this.context = context;
        this.listener = listener;
        this.primary = new PrimaryLink(context, data.member(), listener, sender, announcement.route());
        this.session = new FollowerSession(context, data, listener, primary, announcement);
    }

    @Override
    public GroupRoute getRoute() {
        return primary.getRoute();
    }

    @Override
    public boolean isAsyncFollowerLagging() {
        return primary.isAsyncFollowerLagging() || (!primary.isSyncFollower() && isBehind());
    }

    @Override
    public int getExcludedPosition() {
        return session.getExcludedPosition();
    }

    @Override
    public boolean knowsEveryShard() {
        return session.knowsEveryShard();
    }

    /** Returns whether the primary has committed entries that this member has not received. */
    public boolean isBehind() {
        return session.isBehind();
    }

    public boolean isPrimaryDisconnected() {
        return primary.isDisconnected();
    }

    public long getContactNanos() {
        return primary.getContactNanos();
    }

    /** Returns the time since the primary's last message, without this member's own stalls. */
    public long getPrimarySilenceNanos() {
        return primary.getSilenceNanos();
    }

    public void handleStoreReply(StoreReply reply) {
        session.handleStoreReply(reply);
    }

    public void reportReadLoad(List<Integer> shardIds, List<Long> readCounts, List<Long> scannedKeyCounts) {
        primary.sendMessage(new ReadLoadReport(getRoute().term(), shardIds, readCounts, scannedKeyCounts));
    }

    @Override
    public void requestReadIndex(long batchId) {
        primary.sendMessage(new ReadIndexRequest(getRoute().term(), session.getSessionId(), batchId));
    }

    @Override
    public void handleMessage(Peer sender, ReplicationMessage message) {
        switch (message) {
            case Append append -> {
                primary.recordContact(sender);
                session.handleAppend(append);
            }
            case ReadIndexReply reply
            when reply.sessionId() == session.getSessionId() -> {
                session.advanceCommit(reply.commitIndex());
                listener.handleReadIndex(reply.batchId(), reply.commitIndex());
            }
            // No member reaches this index, so the reads are refused at once and go to another member.
            case ReadIndexRefusal refusal
            when refusal.sessionId() == session.getSessionId() ->
                listener.handleReadIndex(refusal.batchId(), Long.MAX_VALUE);
            case PrimaryAnnouncement announcement -> {
                primary.recordContact(sender);
                session.handleAnnouncement(announcement);
            }
            case FollowReply reply -> session.handleFollowReply(reply);

            default -> {}
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {
        primary.handleDisconnect(peer);
    }

    @Override
    public void handleDurable() {
        session.handleDurable();
    }

    @Override
    public boolean isQuiescent() {
        return session.isQuiescent()
                && !primary.isDisconnected()
                && context.getNanoTime() - primary.getContactNanos() < OVERDUE_HEARTBEAT_NANOS;
    }

    @Override
    public void handleTick() {
        primary.handleTick();
        session.handleTick();
    }

    @Override
    public void endRole() {
        session.closeSession();
    }

    void setReceiveDelayNanos(long delayNanos) {
        session.setReceiveDelayNanos(delayNanos);
    }

    void reportVerification() {
        session.sendAck(0);
    }

    void startSession() {
        session.startSession();
    }
}

package io.shardgate.storage.replication;

import static io.shardgate.storage.NodeContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.core.message.ReplicationMessage.ReadLoadReport;
import io.shardgate.core.message.ReplicationMessage.SnapshotShardReply;
import io.shardgate.core.message.ReplicationMessage.SnapshotShardRequest;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.NodeContext;
import io.shardgate.storage.TickTimer;
import io.shardgate.storage.disk.CorruptionException;
import io.shardgate.storage.disk.StoreId;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.MemberData;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A follower in one term. It copies the primary's log within a session, and acknowledges what is durable. */
public final class Follower implements Role {
    private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);
    /** No commit waits for the asynchronous follower, so it syncs less often. */
    private static final long ASYNC_SYNC_DELAY_NANOS = 8 * MILLISECOND;

    private static final long SESSION_TIMEOUT_NANOS = 250 * MILLISECOND;
    /** Above the heartbeat interval of an idle primary. */
    private static final long OVERDUE_HEARTBEAT_NANOS = 400 * MILLISECOND;

    private static final long ACK_INTERVAL_NANOS = 180 * MILLISECOND;

    private record DelayedAppend(Append append, long arrivalNanos) {}

    private final NodeContext context;
    private final MemberData data;
    private final ReplicatedLog log;
    private final Listener listener;
    private final CoalescedTask submitTask;
    private final CoalescedTask delayedSubmitTask;
    private final CoalescedTask releaseTask;
    private final ArrayDeque<DelayedAppend> delayedAppends = new ArrayDeque<>();
    private Peer primary;
    private GroupRoute route;
    private long recoveryTerm;
    /** The unanswered FollowRequest, or 0. */
    private long requestId;

    private long sessionId;
    private boolean isSessionOpen;
    private boolean needsSnapshot;
    private @Nullable SnapshotInstaller installer;
    /** The member's log equals the primary's up to this index. */
    private long matchIndex;
    /** The primary's log end when this member first followed it; reaching it verifies the member. */
    private long verificationIndex = Long.MAX_VALUE;

    private long knownCommitIndex;
    private long acknowledgedIndex;
    private long acknowledgedNanos;
    private long contactNanos;
    private long silentTickCount;
    private long sessionMessageNanos;
    private long receiveDelayNanos;
    private boolean isSyncFollower;
    private boolean isAsyncFollowerLagging;
    private boolean isPrimaryDisconnected;
    private boolean isClosed;

    Follower(NodeContext context, MemberData data, Listener listener, Peer primary, PrimaryAnnouncement announcement) {
        this.context = context;
        this.data = data;
        this.log = data.log();
        this.listener = listener;
        this.primary = primary;
        this.route = announcement.route();
        this.recoveryTerm = announcement.recoveryTerm();
        this.isSyncFollower = route.syncFollower().nodeId().equals(data.member().getNodeId());
        this.contactNanos = context.getNanoTime();
        this.sessionMessageNanos = contactNanos;
        this.submitTask = new CoalescedTask(context.environment(), this::submitLog);
        this.delayedSubmitTask = new CoalescedTask(context.environment(), this::submitLog);
        this.releaseTask = new CoalescedTask(context.environment(), this::releaseDelayedAppends);
    }

    @Override
    public GroupRoute getRoute() {
        return route;
    }

    @Override
    public boolean isAsyncFollowerLagging() {
        return isAsyncFollowerLagging || (!isSyncFollower && isBehind());
    }

    /** Returns whether the primary has committed entries that this member has not received. */
    public boolean isBehind() {
        return !isSessionOpen || knownCommitIndex > matchIndex;
    }

    public boolean isPrimaryDisconnected() {
        return isPrimaryDisconnected;
    }

    public long getContactNanos() {
        return contactNanos;
    }

    /**
     * Returns the time since the primary's last message, but at most one idle tick interval for each tick since then. A
     * follower whose own event loop was stalled has not read its socket, so that time is no evidence against the primary.
     */
    public long getPrimarySilenceNanos() {
        return Math.min(context.getNanoTime() - contactNanos, silentTickCount * TickTimer.IDLE_INTERVAL_NANOS);
    }

    public void reportReadLoad(List<Integer> shardIds, List<Long> readCounts) {
        primary.sendMessage(new ReadLoadReport(route.term(), shardIds, readCounts));
    }

    @Override
    public void requestReadIndex(long batchId) {
        primary.sendMessage(new ReadIndexRequest(route.term(), sessionId, batchId));
    }

    @Override
    public void handleMessage(Peer sender, ReplicationMessage message) {
        switch (message) {
            case Append append -> {
                recordContact(sender);
                handleAppend(append);
            }
            case ReadIndexReply reply
            when reply.sessionId() == sessionId -> {
                advanceCommit(reply.commitIndex());
                listener.handleReadIndex(reply.batchId(), reply.commitIndex());
            }
            case PrimaryAnnouncement announcement -> {
                recordContact(sender);
                recoveryTerm = Math.max(recoveryTerm, announcement.recoveryTerm());
                restartSilentSession();
            }
            case FollowReply reply when reply.requestId() == requestId -> handleFollowReply(reply);
            case SnapshotShardReply reply
            when reply.sessionId() == sessionId && installer != null -> installer.handleShardReply(reply);
            default -> {}
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {
        if (peer.equals(primary) && !isPrimaryDisconnected) {
            isPrimaryDisconnected = true;
            listener.handleRoleChange();
        }
    }

    @Override
    public void handleDurable() {
        if (!isSessionOpen) {
            return;
        }
        if (getDurableMatchIndex() > acknowledgedIndex) {
            sendAck(0);
        }
        if (log.getSubmittedIndex() < log.getLastIndex()) {
            requestSubmit();
        }
        checkVerification();
    }

    @Override
    public boolean isSettled() {
        return !isBehind()
                && !isPrimaryDisconnected
                && knownCommitIndex == acknowledgedIndex
                && context.getNanoTime() - contactNanos < OVERDUE_HEARTBEAT_NANOS;
    }

    @Override
    public void handleTick() {
        silentTickCount++;
        if (isSessionOpen || installer != null) {
            boolean hasWithheldAck = isSessionOpen && getDurableMatchIndex() > acknowledgedIndex;
            if (hasWithheldAck || context.getNanoTime() - acknowledgedNanos >= ACK_INTERVAL_NANOS) {
                sendAck(0);
            }
        } else if (requestId != 0) {
            sendFollowRequest();
        }
    }

    @Override
    public void endRole() {
        isClosed = true;
        endSession();
    }

    void setReceiveDelayNanos(long delayNanos) {
        receiveDelayNanos = delayNanos;
        releaseDelayedAppends();
    }

    void startSession() {
        if (!isClosed) {
            endSession();
            requestId = context.environment().getRandom().nextLong() | 1;
            sendFollowRequest();
        }
    }

    private void endSession() {
        requestId = 0;
        sessionId = 0;
        isSessionOpen = false;
        acknowledgedIndex = 0;
        delayedAppends.clear();
        if (installer != null) {
            installer.cancelInstallation();
            installer = null;
        }
    }

    /** The primary sends messages, but none of this session: it has ended the session or started an older one. */
    private void restartSilentSession() {
        if ((isSessionOpen || installer != null) && contactNanos - sessionMessageNanos > SESSION_TIMEOUT_NANOS) {
            startSession();
        }
    }

    private void sendFollowRequest() {
        primary.sendMessage(new FollowRequest(
                route.term(),
                data.member().getNodeId(),
                requestId,
                log.getTerms().listStarts(log.getLastIndex()),
                log.getLastIndex(),
                needsSnapshot));
    }

    private void recordContact(Peer sender) {
        primary = sender;
        silentTickCount = 0;
        contactNanos = context.getNanoTime();
        if (isPrimaryDisconnected) {
            isPrimaryDisconnected = false;
            listener.handleRoleChange();
        }
    }

    private void handleFollowReply(FollowReply reply) {
        byte[] snapshot = reply.snapshot();
        // A member that asked for the snapshot has matched this primary's log before.
        boolean replacesEntries = !needsSnapshot && log.getLastIndex() > (snapshot == null ? reply.matchIndex() : 0);
        if (replacesEntries && recoveryTerm > log.getLastTerm()) {
            throw new CorruptionException("the forced recovery of term=" + recoveryTerm
                    + " discarded this member's history up to lastIndex=" + log.getLastIndex());
        } else if (reply.matchIndex() < data.state().getKnownCommitIndex()) {
            LOGGER.error(
                    "Not following {}: its log matches to index={}, and this member has committed index={}",
                    route.primary().nodeId(),
                    reply.matchIndex(),
                    data.state().getKnownCommitIndex());
            requestId += 2;
            return;
        }
        requestId = 0;
        sessionId = reply.sessionId();
        sessionMessageNanos = context.getNanoTime();
        verificationIndex = Math.min(verificationIndex, reply.logEndIndex());
        if (snapshot != null) {
            installer = new SnapshotInstaller(
                    context,
                    data,
                    GroupSnapshot.CODEC.decodeRecord(snapshot),
                    shardId -> primary.sendMessage(new SnapshotShardRequest(route.term(), sessionId, shardId)),
                    this::finishSnapshot);
            return;
        }
        log.truncateAfter(reply.matchIndex());
        matchIndex = reply.matchIndex();
        isSessionOpen = true;
        needsSnapshot = false;
        log.submitBatch();
        sendAck(0);
        checkVerification();
    }

    private void finishSnapshot() {
        needsSnapshot = false;
        endSession();
        log.syncLog(this::startSession);
        listener.handleRoleChange();
    }

    private void handleAppend(Append append) {
        if (append.sessionId() != sessionId) {
            restartSilentSession();
            return;
        }
        sessionMessageNanos = contactNanos;
        updateRoles(append);
        if (!isSessionOpen) {
            return;
        }
        knownCommitIndex = Math.max(knownCommitIndex, append.commitIndex());
        if (receiveDelayNanos > 0) {
            delayedAppends.add(new DelayedAppend(append, contactNanos));
            releaseDelayedAppends();
        } else {
            appendEntries(append);
        }
        if (append.probeId() != 0) {
            sendAck(append.probeId());
        }
    }

    private void updateRoles(Append append) {
        isAsyncFollowerLagging = append.isAsyncFollowerLagging();
        if (append.roleVersion() > route.roleVersion()) {
            boolean isSwapped = append.isSyncFollower() != isSyncFollower;
            isSyncFollower = append.isSyncFollower();
            List<Member> members = requireNonNull(data.member().getMembership()).members();
            route = new GroupRoute(
                    route.groupId(),
                    route.term(),
                    append.roleVersion(),
                    route.primary(),
                    findCurrentAddress(members, isSwapped ? route.asyncFollower() : route.syncFollower()),
                    findCurrentAddress(members, isSwapped ? route.syncFollower() : route.asyncFollower()),
                    route.groupIdentity());
            requestSubmit();
        }
    }

    private static Member findCurrentAddress(List<Member> members, Member known) {
        return members.stream()
                .filter(member -> member.nodeId().equals(known.nodeId()))
                .findFirst()
                .orElse(known);
    }

    private void releaseDelayedAppends() {
        while (!delayedAppends.isEmpty()) {
            long waitNanos = delayedAppends.element().arrivalNanos() + receiveDelayNanos - context.getNanoTime();
            if (waitNanos > 0) {
                releaseTask.scheduleRun(Math.clamp(waitNanos, MILLISECOND, 50 * MILLISECOND));
                return;
            }
            appendEntries(delayedAppends.remove().append());
        }
    }

    private void appendEntries(Append append) {
        if (append.firstIndex() > matchIndex + 1) {
            startSession();
            return;
        }
        List<LogEntry> entries = append.entries();
        for (long i = matchIndex + 1 - append.firstIndex(); i < entries.size(); i++) {
            LogEntry entry = entries.get((int) i);
            if (isCheckpointMissing(entry.payload())) {
                needsSnapshot = true;
                startSession();
                return;
            }
            matchIndex = log.appendEntry(entry);
        }
        if (log.getSubmittedIndex() < matchIndex) {
            requestSubmit();
        }
        advanceCommit(append.commitIndex());
    }

    private boolean isCheckpointMissing(byte[] payload) {
        return !ShardWrite.isWrite(payload)
                && ControlEntry.decodePayload(payload) instanceof MoveInBegin begin
                && !data.replicas().hasReplica(new StoreId(begin.shardId(), begin.moveId()), begin.sequence());
    }

    private void advanceCommit(long commitIndex) {
        knownCommitIndex = Math.max(knownCommitIndex, commitIndex);
        if (isSessionOpen) {
            data.state().advanceCommit(Math.min(knownCommitIndex, matchIndex));
        }
    }

    private void requestSubmit() {
        if (isSyncFollower) {
            submitTask.deferRun();
        } else {
            delayedSubmitTask.scheduleRun(ASYNC_SYNC_DELAY_NANOS);
        }
    }

    private void submitLog() {
        if (!isClosed && !log.isWriting()) {
            log.submitBatch();
        }
    }

    private long getDurableMatchIndex() {
        return Math.min(matchIndex, log.getDurableIndex());
    }

    /** While the tail index is full the acknowledged index stays, which stops the primary's stream. */
    private void sendAck(long probeId) {
        if (isSessionOpen && !data.replicas().isTailAbove(1)) {
            acknowledgedIndex = getDurableMatchIndex();
        }
        acknowledgedNanos = context.getNanoTime();
        primary.sendMessage(new Ack(
                route.term(),
                sessionId,
                acknowledgedIndex,
                probeId,
                context.clock().getReading()));
    }

    private void checkVerification() {
        if (!data.member().isVerified() && getDurableMatchIndex() >= verificationIndex) {
            LOGGER.info("Verified at index={}", verificationIndex);
            data.member().markVerified(listener::handleRoleChange);
        }
    }
}

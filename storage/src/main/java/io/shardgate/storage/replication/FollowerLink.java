package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRefusal;
import io.shardgate.core.message.ReplicationMessage.ReadIndexReply;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.log.LogBudget;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.TermHistory;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The primary's side of replication to one follower. The follower starts a session by describing its log, and starts
 * another whenever it sees a gap; only acknowledgements of the current session count. Only the incarnation in the
 * primary's stored member list gets a session.
 */
final class FollowerLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerLink.class);
    private static final int MAX_APPEND_BYTES = 256 << 10;
    private static final long HEARTBEAT_INTERVAL_NANOS = 80 * MILLISECOND;
    private static final long CLOCK_PROBE_INTERVAL_NANOS = SECOND;
    private static final long SILENCE_NANOS = 700 * MILLISECOND;
    private static final long SNAPSHOT_TIMEOUT_NANOS = 10 * SECOND;

    /** A request costs two messages and delays its reads, whereas an unrequested commit index costs one message. */
    private static final int COMMIT_REQUEST_WEIGHT = 4;

    private static final int MAX_COMMIT_DEMAND = 32;

    private final NodeContext context;
    private final MemberData data;
    private final ReplicatedLog log;
    private final Primary primary;
    private final SendWindow window;
    private final int position;
    private final long startNanos;
    private Member member;
    private Peer peer;
    private @Nullable FollowReply session;
    private @Nullable SnapshotSource snapshot;
    private long nextIndex;
    private long durableIndex;
    /** 0 until the follower has described its log, and Long.MAX_VALUE once this log no longer continues that one. */
    private long retainedIndex;

    private long sessionDiskId;
    private boolean isVerified;
    private boolean isTailNearlyFull;
    private boolean isReadingDisk;
    private boolean isDisconnected;
    private long sentCommitIndex;
    private int sentRoleVersion;
    private boolean sentAsyncFollowerLagging;
    private long sentNanos;
    private long lastMessageNanos;

    private long nextClockProbeNanos;
    private long pendingProbeId;
    private long confirmedProbeId;
    private long pendingReadBatchId;

    /** Rises with each request for an unsent commit index, and falls by 1 with each batch. */
    private int commitDemand;

    FollowerLink(NodeContext context, MemberData data, Primary primary, int position, Member member) {
        this.context = context;
        this.data = data;
        this.log = data.log();
        this.primary = primary;
        this.position = position;
        this.member = member;
        this.peer = context.environment().getPeer(member.nodeId(), member.address());
        this.lastMessageNanos = context.getNanoTime();
        this.startNanos = lastMessageNanos;
        this.window = new SendWindow(lastMessageNanos);
    }

    Member getMember() {
        return member.toRouteMember();
    }

    int getPosition() {
        return position;
    }

    /** Adopts this position of a newer member list. A former incarnation counts for nothing afterwards. */
    void updateMember(Member listed) {
        boolean isNewProcess = listed.incarnation() != member.incarnation();
        member = listed;
        if (isNewProcess) {
            endSession();
            peer = context.environment().getPeer(member.nodeId(), member.address());
        }
    }

    /** Returns whether the session, if any, is with a disk that the member list does not name. */
    boolean isBlank() {
        return session != null && sessionDiskId != member.diskId();
    }

    /** Returns whether the follower is blank, or is a new node that has yet to join. */
    boolean needsRebuild() {
        return isBlank() || member.incarnation() == 0;
    }

    boolean isVerified() {
        return isVerified && !isBlank();
    }

    long getSilenceNanos() {
        return context.getNanoTime() - lastMessageNanos;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getRetainedIndex() {
        return retainedIndex;
    }

    /** Returns the first index that a connected follower has yet to be sent. */
    long getUnsentIndex() {
        return session == null || isDisconnected ? Long.MAX_VALUE : nextIndex;
    }

    long getConfirmedProbeId() {
        return confirmedProbeId;
    }

    boolean isUnreachable() {
        return isDisconnected || getSilenceNanos() > SILENCE_NANOS;
    }

    boolean hasUnacknowledgedBatch() {
        return window.getByteCount() > 0;
    }

    boolean hasTailSpace() {
        return isStreaming() && !isTailNearlyFull;
    }

    boolean isStreaming() {
        return session != null && snapshot == null && !isUnreachable();
    }

    /** Returns for how long the follower has lacked an entry that the primary had submitted. */
    long getLagNanos() {
        return durableIndex >= log.getSubmittedIndex() ? 0 : context.getNanoTime() - window.getBehindSinceNanos();
    }

    /** Returns the lag of the last acknowledged batch, or 0 if the follower has every entry. */
    long getLastLagNanos() {
        return durableIndex >= log.getSubmittedIndex() ? 0 : window.getLastLagNanos();
    }

    long getLastBatchLagNanos() {
        return window.getLastLagNanos();
    }

    /** Returns the usual time from an append to its acknowledgement. */
    long getTypicalAckNanos() {
        return window.getTypicalLagNanos();
    }

    /** Returns whether the follower's reads often have to ask for a commit index that it has not been sent. */
    boolean hasReadersOfNewCommits() {
        return commitDemand > MAX_COMMIT_DEMAND / 2;
    }

    boolean hasUnsentEntryOrProbe() {
        return nextIndex <= log.getSubmittedIndex() || pendingProbeId != 0;
    }

    /** Returns whether an append is pending that the follower has not requested, and the last one is younger than {@code intervalNanos}. */
    boolean canDelayAppend(long intervalNanos) {
        return (hasUnsentEntryOrProbe() || hasNewCommit())
                && context.getNanoTime() - sentNanos < intervalNanos
                && pendingReadBatchId == 0
                && !hasNewRoles()
                && isStreaming()
                && isVerified()
                && log.isCached(nextIndex);
    }

    void requestProbe(long probeId) {
        pendingProbeId = probeId;
    }

    /** Returns whether {@code message} came from this follower. */
    boolean handleMessage(ReplicationMessage message) {
        // A follower without a session sends sessionId=0, which does not identify the sender.
        long sessionId = session == null ? 0 : session.sessionId();
        // A pattern switch would generate a class on its first use, which is during a change of primary.
        if (message instanceof Ack ack && session != null && ack.sessionId() == sessionId) {
            handleAck(ack);
        } else if (message instanceof ReadIndexRequest request && session != null && request.sessionId() == sessionId) {
            pendingReadBatchId = Math.max(pendingReadBatchId, request.batchId());
            commitDemand = Math.min(MAX_COMMIT_DEMAND, commitDemand + (hasNewCommit() ? COMMIT_REQUEST_WEIGHT : 0));
        } else if (message instanceof FollowRequest request && request.incarnation() == member.incarnation()) {
            startSession(request);

        } else {
            return false;
        }
        lastMessageNanos = context.getNanoTime();
        isDisconnected = false;
        return true;
    }

    void handleDisconnect(Peer closedPeer) {
        isDisconnected |= closedPeer.equals(peer);
    }

    void handleTick() {
        if (retainedIndex != 0 && retainedIndex < log.getFirstIndex() && isUnreachable()) {
            LogBudget budget = log.getBudget();
            LOGGER.warn(
                    "Keeping no more log for {}, which will be rebuilt: it lags by more than limitBytes={}, with freeBytes={}",
                    member.nodeId(),
                    budget.getFollowerPinBytes(),
                    budget.space().freeBytes());
            retainedIndex = Long.MAX_VALUE;
            endSession();
        }
        if (snapshot != null && (getSilenceNanos() > SNAPSHOT_TIMEOUT_NANOS || !snapshot.checkStores())) {
            endSession();
        }
        // The heartbeat goes first: an announcement after a long silence would make the follower end a valid session.
        if (session != null && context.getNanoTime() - sentNanos >= HEARTBEAT_INTERVAL_NANOS && peer.isWritable()) {
            sendAppend(List.of());
        }
        if (session == null || isUnreachable()) {
            peer.sendMessage(new PrimaryAnnouncement(
                    primary.getRoute().term(),
                    data.member().getClusterId(),
                    primary.getRoute(),
                    requireNonNull(data.member().getMembership()),
                    data.state().listRecoveries()));
        }
    }

    /** Sends the submitted entries, the commit index and the answer to a read index request, as far as they are new. */
    void flushEntries() {
        if (session == null) {
            return;
        }
        while (snapshot == null && nextIndex <= log.getSubmittedIndex() && isWindowOpen()) {
            if (log.isCached(nextIndex)) {
                sendAppend(log.listEntries(nextIndex, log.getSubmittedIndex(), MAX_APPEND_BYTES));
            } else {
                readFromDisk();
            }
        }
        if (pendingReadBatchId != 0 && primary.isServing()) {
            answerReadIndexRequest(session);
        }
        if ((hasNewCommit() || hasNewRoles() || pendingProbeId != 0) && !isDisconnected && peer.isWritable()) {
            sendAppend(List.of());
        }
    }

    void endSession() {
        if (snapshot != null) {
            snapshot.closeSource();
        }
        snapshot = null;
        session = null;
        durableIndex = 0;
        pendingReadBatchId = 0;
        confirmedProbeId = 0;
        isVerified = false;
        window.clearBatches();
    }

    /** The reply tells the commit index, so that needs no append. */
    private void answerReadIndexRequest(FollowReply current) {
        if (primary.isCounted(this)) {
            peer.sendMessage(
                    new ReadIndexReply(current.term(), current.sessionId(), pendingReadBatchId, getCommitIndex()));
            sentCommitIndex = Math.min(getCommitIndex(), nextIndex - 1);
        } else {
            peer.sendMessage(new ReadIndexRefusal(current.term(), current.sessionId(), pendingReadBatchId));
        }
        pendingReadBatchId = 0;
    }

    private boolean hasNewCommit() {
        return snapshot == null && sentCommitIndex < Math.min(getCommitIndex(), nextIndex - 1);
    }

    private boolean hasNewRoles() {
        return sentRoleVersion != primary.getRoute().roleVersion()
                || sentAsyncFollowerLagging != primary.isAsyncFollowerLagging();
    }

    private boolean isWindowOpen() {
        return !isReadingDisk
                && !isDisconnected
                && window.getByteCount() < context.settings().logCacheBytes()
                && peer.isWritable();
    }

    private void startSession(FollowRequest request) {
        if (session != null && session.requestId() == request.requestId()) {
            peer.sendMessage(session);
            return;
        }
        endSession();
        long matchIndex = log.getTerms()
                .findMatchIndex(
                        new TermHistory(request.termStarts()), Math.min(request.lastIndex(), log.getLastIndex()));
        byte[] snapshotContent = null;
        if (matchIndex + 1 < log.getFirstIndex()) {
            if (getCommitIndex() <= matchIndex || data.state().isChangingStores()) {
                // The state is not ready for a snapshot beyond matchIndex. The follower repeats its request.
                return;
            }
            matchIndex = getCommitIndex();
            snapshot = new SnapshotSource(data);
            snapshotContent = snapshot.encodeState();
            primary.getMetrics().snapshotCounter().accept(1);
        }
        long sessionId = context.environment().getRandom().nextLong() | 1;
        session = new FollowReply(
                request.term(),
                request.requestId(),
                sessionId,
                matchIndex,
                log.getLastIndex(),
                snapshotContent,
                primary.getExcludedPositionAt(matchIndex));
        sessionDiskId = request.diskId();
        context.clockHistory().mergeHistory(request.clockHistory(), context.getNanoTime());
        nextIndex = matchIndex + 1;
        retainedIndex = nextIndex;
        sentCommitIndex = 0;
        sentRoleVersion = -1;
        nextClockProbeNanos = context.getNanoTime();
        // A blank follower cannot commit the submitted batch, and needs the entries after it to be verified.
        primary.expediteFlush();
        peer.sendMessage(session);
    }

    private void handleAck(Ack ack) {
        isVerified = ack.isVerified();
        isTailNearlyFull = ack.isTailNearlyFull();
        durableIndex = Math.max(durableIndex, ack.durableIndex());
        retainedIndex = Math.max(retainedIndex, durableIndex + 1);
        confirmedProbeId = Math.max(confirmedProbeId, ack.probeId());
        primary.getGroupClock().recordReading(member.nodeId(), ack.clock());
        if (ack.probeId() < 0) {
            primary.getGroupClock().recordProbeReply(member.nodeId(), ack.clock(), startNanos - 1 - ack.probeId());
            if (primary.getGroupClock().needsProbe(member.nodeId())) {
                nextClockProbeNanos = context.getNanoTime();
            }
        }
        window.recordAck(durableIndex, context.getNanoTime());
    }

    private void readFromDisk() {
        isReadingDisk = true;
        long fromIndex = nextIndex;
        log.readFromDisk(fromIndex, MAX_APPEND_BYTES, entries -> {
            isReadingDisk = false;
            if (session != null && snapshot == null && nextIndex == fromIndex) {
                if (entries.isEmpty()) {
                    endSession();
                } else {
                    sendAppend(entries);
                }
            }
            primary.requestFlush();
        });
    }

    private void sendAppend(List<LogEntry> entries) {
        sentNanos = context.getNanoTime();
        long clockProbeId = startClockProbeIfDue();
        if (clockProbeId != 0 && pendingProbeId != 0) {
            // An append has one probe, and relative deadlines wait for the first clock probe.
            sendAppend(List.of(), clockProbeId);
        }
        sendAppend(entries, pendingProbeId != 0 ? pendingProbeId : clockProbeId);
        pendingProbeId = 0;
    }

    private void sendAppend(List<LogEntry> entries, long probeId) {
        GroupRoute route = primary.getRoute();
        sentRoleVersion = route.roleVersion();
        sentAsyncFollowerLagging = primary.isAsyncFollowerLagging();
        peer.sendMessage(new Append(
                route.term(),
                requireNonNull(session).sessionId(),
                nextIndex,
                entries,
                getCommitIndex(),
                sentRoleVersion,
                route.syncFollower().nodeId().equals(member.nodeId()),
                sentAsyncFollowerLagging,
                probeId,
                probeId < 0 ? context.outvotedClocks().getErrors() : List.of(),
                probeId < 0 ? context.clockHistory().getHistory(context.getNanoTime()) : null));
        if (!entries.isEmpty()) {
            recordSentEntries(entries);
        }
        sentCommitIndex = Math.min(getCommitIndex(), nextIndex - 1);
    }

    /** Returns 0, or a probe ID that encodes {@code sentNanos}. It is negative, so its echo confirms no read index. */
    private long startClockProbeIfDue() {
        if (sentNanos - nextClockProbeNanos < 0) {
            return 0;
        }
        nextClockProbeNanos = sentNanos + CLOCK_PROBE_INTERVAL_NANOS;
        return startNanos - 1 - sentNanos;
    }

    private void recordSentEntries(List<LogEntry> entries) {

        nextIndex += entries.size();
        commitDemand = Math.max(0, commitDemand - 1);
        // A batch that ends before the log does was submitted earlier, at an unknown time.
        long submittedNanos = nextIndex > log.getSubmittedIndex() ? sentNanos : window.getBehindSinceNanos();
        window.recordBatch(entries, nextIndex - 1, submittedNanos);
    }

    private long getCommitIndex() {
        return data.state().getCommitIndex();
    }
}

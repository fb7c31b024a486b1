package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.RecoveryPoint;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import io.shardgate.storage.log.DelayInjector;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.log.TermHistory;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberData;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the primary's log to a follower, acknowledges what is durable, and verifies the member. It starts again, under a
 * new session ID, after a gap or a snapshot.
 */
final class FollowerSession {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerSession.class);
    private static final long SESSION_TIMEOUT_NANOS = 250 * MILLISECOND;
    private static final long ACK_INTERVAL_NANOS = 180 * MILLISECOND;
    private static final double NEARLY_FULL_TAIL_FRACTION = 0.7;

    private enum State {
        /** The member waits until the primary's term, or an installed snapshot, is durable. */
        SYNCING,
        REQUESTING,
        INSTALLING_SNAPSHOT,
        STREAMING,
        CLOSED;

        boolean canFollow(State previous) {
            return switch (this) {
                case SYNCING -> previous == INSTALLING_SNAPSHOT;
                case INSTALLING_SNAPSHOT, STREAMING -> previous == REQUESTING;
                case REQUESTING, CLOSED -> previous != CLOSED;
            };
        }

        boolean isAccepted() {
            return this == STREAMING || this == INSTALLING_SNAPSHOT;
        }
    }

    private final NodeContext context;
    private final MemberData data;
    private final ReplicatedLog log;
    private final Role.Listener listener;
    private final PrimaryLink primary;
    private final long term;
    private final DelayInjector<Append> delayInjector;

    private State state = State.SYNCING;
    private long requestId;
    /** 0 unless the primary has accepted the session. */
    private long sessionId;

    private List<RecoveryPoint> recoveries;
    /** The session has dropped a write for lack of disk space, and ignores all later entries. */
    private boolean isWaitingForSpace;

    private @Nullable SnapshotInstaller installer;

    /** The member's log equals the primary's up to this index. */
    private long matchIndex;
    /** The primary's log end when it first accepted this incarnation; reaching it verifies the member's log. */
    private long verificationIndex = Long.MAX_VALUE;

    private int excludedPosition = Membership.NO_POSITION;
    private long knownCommitIndex;
    private long acknowledgedIndex;
    private long acknowledgedNanos;

    /** The clock probe that the next acknowledgement echoes, or 0. */
    private long clockProbeId;

    private long clockProbeNanos;
    private long sessionMessageNanos;

    FollowerSession(
            NodeContext context,
            MemberData data,
            Role.Listener listener,
            PrimaryLink primary,
            PrimaryAnnouncement announcement) {
        this.context = context;
        this.data = data;
        this.log = data.log();
        this.listener = listener;
        this.primary = primary;
        this.term = announcement.term();
        this.recoveries = announcement.recoveries();
        this.delayInjector = new DelayInjector<>(context, this::appendEntries);
    }

    long getSessionId() {
        return sessionId;
    }

    int getExcludedPosition() {
        return excludedPosition;
    }

    boolean isBehind() {
        return state != State.STREAMING || knownCommitIndex > matchIndex;
    }

    /** A blank member cannot commit the start of the term, so it does not wait for that. */
    boolean knowsEveryShard() {
        long commitIndex = data.state().getCommitIndex();
        return state == State.STREAMING
                && (data.member().isBlank()
                        ? commitIndex == data.state().getKnownCommitIndex()
                        : (knownCommitIndex > 0
                                && commitIndex >= Math.min(knownCommitIndex, verificationIndex)
                                && log.getTerms().getTerm(commitIndex) == term));
    }

    boolean isQuiescent() {
        return !isBehind() && knownCommitIndex == acknowledgedIndex;
    }

    void setReceiveDelayNanos(long delayNanos) {
        delayInjector.setDelayNanos(delayNanos);
    }

    void startSession() {
        if (state != State.CLOSED) {
            endSession(State.REQUESTING);
            requestId = context.environment().getRandom().nextLong() | 1;
            sendFollowRequest();
        }
    }

    void closeSession() {
        endSession(State.CLOSED);
    }

    void handleAnnouncement(PrimaryAnnouncement announcement) {
        if (announcement.recoveries().size() > recoveries.size()) {
            recoveries = announcement.recoveries();
        }
        if (state == State.REQUESTING) {
            sendFollowRequest();
        } else {
            restartSilentSession();
        }
    }

    void handleFollowReply(FollowReply reply) {
        if (state != State.REQUESTING || reply.requestId() != requestId) {
            return;
        }
        byte[] snapshot = reply.snapshot();
        boolean replacesEntries = log.getLastIndex() > (snapshot == null ? reply.matchIndex() : 0);
        if (replacesEntries) {
            DiscardedHistoryException.checkLogIsKept(
                    recoveries, new LogPosition(log.getLastTerm(), log.getLastIndex()));
        }
        GroupSnapshot groupSnapshot = snapshot == null
                ? null
                : GroupSnapshot.decodeSnapshot(snapshot, context.environment().getMaxFormatLevel());
        if (reply.matchIndex() < data.state().getKnownCommitIndex()
                || (groupSnapshot != null && replacesCommittedEntry(groupSnapshot))) {
            LOGGER.error(
                    "Not following {}: its log lacks the entry that this member has committed at index={}",
                    primary.getRoute().primary().nodeId(),
                    data.state().getKnownCommitIndex());
            requestId += 2;
            return;
        }
        sessionId = reply.sessionId();
        sessionMessageNanos = context.getNanoTime();
        verificationIndex = Math.min(verificationIndex, reply.logEndIndex());
        if (groupSnapshot != null) {
            startSnapshot(groupSnapshot);
        } else {
            startStreaming(reply);
        }
    }

    void handleStoreReply(StoreReply reply) {
        if (installer != null) {
            installer.handleStoreReply(reply);
        }
    }

    void handleAppend(Append append) {
        if (append.sessionId() != sessionId) {
            restartSilentSession();
            return;
        }
        sessionMessageNanos = primary.getContactNanos();
        primary.updateRoles(append);
        if (append.probeId() < 0) {
            context.outvotedClocks().setErrors(append.clockErrors());
            context.clockHistory().mergeHistory(append.clockHistory(), context.getNanoTime());
        }
        if (state != State.STREAMING) {
            return;
        }
        knownCommitIndex = Math.max(knownCommitIndex, append.commitIndex());
        delayInjector.submitEvent(append);
        if (append.probeId() < 0) {
            clockProbeId = append.probeId();
            clockProbeNanos = context.getNanoTime();
        } else if (append.probeId() != 0) {
            if (clockProbeId != 0) {
                // The acknowledgements of such probes would postpone the one that echoes the clock probe.
                sendAck(0);
            }
            sendAck(append.probeId());
        }
    }

    void handleDurable() {
        if (state != State.STREAMING) {
            return;
        }
        if (getDurableMatchIndex() > acknowledgedIndex) {
            sendAck(0);
        }
        submitLog();
        checkVerification();
    }

    void handleTick() {
        if (state == State.REQUESTING) {
            sendFollowRequest();
        } else if (isWaitingForSpace && hasLogSpace()) {
            startSession();
        } else if (state.isAccepted()) {
            checkVerification();
            boolean hasWithheldAck = state == State.STREAMING && getDurableMatchIndex() > acknowledgedIndex;
            if (hasWithheldAck || context.getNanoTime() - acknowledgedNanos >= ACK_INTERVAL_NANOS) {
                sendAck(0);
            }
        }
    }

    void advanceCommit(long commitIndex) {
        knownCommitIndex = Math.max(knownCommitIndex, commitIndex);
        if (state == State.STREAMING) {
            data.state().advanceCommit(Math.min(knownCommitIndex, matchIndex));
        }
    }

    private void transitionTo(State next) {
        if (!next.canFollow(state)) {
            throw new IllegalStateException(
                    "a session of term=" + term + " cannot change from " + state + " to " + next);
        }
        state = next;
    }

    private void endSession(State next) {
        transitionTo(next);
        sessionId = 0;
        isWaitingForSpace = false;
        acknowledgedIndex = 0;
        delayInjector.discardEvents();

        if (installer != null) {
            installer.cancelInstallation();
            installer = null;
        }
    }

    /** The primary sends messages, but none of this session: it has ended the session or started an older one. */
    private void restartSilentSession() {
        if (state.isAccepted() && primary.getContactNanos() - sessionMessageNanos > SESSION_TIMEOUT_NANOS) {
            startSession();
        }
    }

    private void sendFollowRequest() {
        LocalMember member = data.member();
        primary.sendMessage(new FollowRequest(
                term,
                member.getNodeId(),
                requestId,
                log.getTerms().listStarts(log.getLastIndex()),
                log.getLastIndex(),
                member.getIncarnation(),
                member.getDiskId(),
                member.getStoredMembership(),
                context.clockHistory().getHistory(context.getNanoTime())));
    }

    private boolean replacesCommittedEntry(GroupSnapshot snapshot) {
        long commitIndex = data.state().getKnownCommitIndex();
        long snapshotTerm = new TermHistory(snapshot.termStarts()).getTerm(commitIndex);
        return snapshotTerm != TermHistory.UNKNOWN
                && snapshotTerm != log.getTerms().getTerm(commitIndex);
    }

    private void startSnapshot(GroupSnapshot snapshot) {
        transitionTo(State.INSTALLING_SNAPSHOT);
        data.member().setStoresVerified(false);
        // The snapshot may skip a readmission. The next session tells the exclusion at its index.
        excludedPosition = Membership.NO_POSITION;
        installer = new SnapshotInstaller(
                context,
                data,
                listener.getRepairs(),
                snapshot,
                primary.getRoute().primary().nodeId(),
                this::finishSnapshot);
    }

    private void finishSnapshot() {
        endSession(State.SYNCING);
        log.syncLog(this::startSession);
        listener.handleRoleChange();
    }

    private void startStreaming(FollowReply reply) {
        transitionTo(State.STREAMING);
        log.truncateAfter(reply.matchIndex(), data.state().getKnownCommitIndex());
        matchIndex = reply.matchIndex();
        excludedPosition = reply.excludedPosition();
        log.submitBatch();
        checkVerification();
        sendAck(0);
    }

    private void appendEntries(Append append) {
        if (isWaitingForSpace) {
            advanceCommit(append.commitIndex());
            return;
        } else if (append.firstIndex() > matchIndex + 1) {
            startSession();
            return;
        }
        List<LogEntry> entries = append.entries();

        for (long i = matchIndex + 1 - append.firstIndex(); i < entries.size(); i++) {
            LogEntry entry = entries.get((int) i);
            ControlEntry control =
                    ShardWrite.isWrite(entry.payload()) ? null : ControlEntry.decodePayload(entry.payload());
            if (control == null && !ShardWrite.isRestartSkip(entry.payload()) && !hasLogSpace()) {
                LOGGER.warn("Not following beyond index={} until there is disk space", matchIndex);
                isWaitingForSpace = true;
                break;
            } else if (control instanceof CommitSetChange change) {
                // An exclusion ends with its term, although a follower may receive it in a later one.
                excludedPosition = entry.term() == term ? change.excludedPosition() : Membership.NO_POSITION;
            }
            matchIndex = log.appendEntry(entry);
            context.space().recordAppend(entry.payload().length);
        }
        // The disk works while the loop applies the entries that have committed.
        submitLog();
        advanceCommit(append.commitIndex());
    }

    private boolean hasLogSpace() {
        return context.space().canAppendWrites() && !data.compactor().isLogFull();
    }

    private void submitLog() {
        if (!log.isWriting()) {
            log.submitBatch();
        }
    }

    private long getDurableMatchIndex() {
        return Math.min(matchIndex, log.getDurableIndex());
    }

    /** A clock probe's ID is its negated send time, so the echo excludes the time for which it waited here. */
    private long takeClockProbeEcho() {
        long echoId = clockProbeId == 0 ? 0 : clockProbeId - (context.getNanoTime() - clockProbeNanos);
        clockProbeId = 0;
        return echoId;
    }

    /** While the tail index is full the acknowledged index stays, which stops the primary's stream. */
    void sendAck(long probeId) {
        if (state == State.STREAMING && !data.replicas().isTailAbove(1)) {
            acknowledgedIndex = getDurableMatchIndex();
        }
        acknowledgedNanos = context.getNanoTime();
        primary.sendMessage(new Ack(
                term,
                sessionId,
                acknowledgedIndex,
                probeId != 0 ? probeId : takeClockProbeEcho(),
                context.clock().getReading(),
                data.member().isVerified(),
                data.replicas().isTailAbove(NEARLY_FULL_TAIL_FRACTION)));
    }

    private void checkVerification() {
        if (data.member().isLogVerified() || state != State.STREAMING) {
            return;
        }
        if (getDurableMatchIndex() >= verificationIndex) {
            data.member().markLogVerified();
            listener.handleRoleChange();
        }
    }
}

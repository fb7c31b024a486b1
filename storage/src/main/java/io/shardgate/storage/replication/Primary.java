package io.shardgate.storage.replication;

import static io.shardgate.storage.NodeContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.ForcedRecovery;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.ReadLoadReport;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.storage.NodeContext;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.NoOperation;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The primary of one term. It appends entries, submits them to its disk and to both followers as one batch, and commits
 * those that are durable on itself and on the semi-synchronous follower. While a batch is uncommitted the next one
 * accumulates, so one message and one sync per member serve all of its writes and carry the previous commit index.
 */
public final class Primary implements Role {
    private static final Logger LOGGER = LoggerFactory.getLogger(Primary.class);
    private static final long LAG_CHECK_INTERVAL_NANOS = 5 * MILLISECOND;
    private static final long SWAP_LAG_NANOS = 20 * MILLISECOND;
    private static final long REPORTED_LAG_NANOS = 60 * MILLISECOND;
    private static final long SUSPENSION_NANOS = 250 * MILLISECOND;
    private static final long MAX_BATCH_BYTES = 256 << 10;

    private final NodeContext context;
    private final MemberData data;
    private final ReplicatedLog log;
    private final GroupState state;
    private final Listener listener;
    private final PrimaryMetrics metrics;
    private final GroupClock groupClock;
    private final @Nullable RecoveryPlanner recoveryPlanner;

    private final long term;
    private final List<Integer> initialShardIds;
    private final CoalescedTask flushTask;
    private final CoalescedTask lagCheckTask;
    private final CommitLatency commitLatency = new CommitLatency();
    private final List<FollowerLink> links = new ArrayList<>();
    private FollowerLink syncLink;
    private FollowerLink asyncLink;
    private GroupRoute route;
    /** The index of the term's first entry. */
    private long termBeginIndex = Long.MAX_VALUE;

    private long uncommittedBytes;
    private long unsubmittedBytes;
    private long accountedIndex;
    private boolean isFlushUrgent;
    private boolean isSubmissionSuspended;
    private long commitProgressNanos;
    private long contactNanos;
    private long requestedProbeId;
    private long confirmedProbeId;
    private boolean isAsyncFollowerLagging = true;
    private boolean isClosed;

    Primary(NodeContext context, MemberData data, Listener listener, PrimaryMetrics metrics, Appoint appointment) {
        this.context = context;
        this.data = data;
        this.log = data.log();
        this.state = data.state();
        this.listener = listener;
        this.metrics = metrics;
        this.groupClock = new GroupClock(context.environment(), context.clock());
        this.term = appointment.term();
        this.initialShardIds = appointment.initialShardIds();
        ForcedRecovery recovery = appointment.recovery();
        this.recoveryPlanner = recovery == null ? null : new RecoveryPlanner(context, data, recovery);

        this.flushTask = new CoalescedTask(context.environment(), this::flushBatch);
        this.lagCheckTask = new CoalescedTask(context.environment(), this::checkLag);
        for (Member member : requireNonNull(data.member().getMembership()).members()) {
            if (!member.nodeId().equals(data.member().getNodeId())) {
                boolean isSync = member.nodeId().equals(appointment.syncFollowerId());
                links.add(isSync ? 0 : links.size(), new FollowerLink(context, data, this, member));
            }
        }
        syncLink = links.get(0);
        asyncLink = links.get(1);
        route = createRoute(0);
        contactNanos = context.getNanoTime();
        commitProgressNanos = contactNanos;
    }

    @Override
    public GroupRoute getRoute() {
        return route;
    }

    /** Returns whether an entry of this term has committed; the committed state then includes the whole earlier log. */
    public boolean isServing() {
        return state.getCommitIndex() >= termBeginIndex;
    }

    @Override
    public boolean isAsyncFollowerLagging() {
        return isAsyncFollowerLagging;
    }

    /** Returns whether neither follower answers, which is also how a replaced member sees its former group. */
    public boolean isIsolated() {
        return syncLink.isLost() && asyncLink.isLost();
    }

    public long getUncommittedBytes() {
        return uncommittedBytes;
    }

    /** Returns whether the uncommitted entries have reached their limit. */
    public boolean isLogFull() {
        return uncommittedBytes >= context.settings().logCacheBytes();
    }

    public long getCommitLatencyNanos() {
        return commitLatency.getTypicalNanos();
    }

    public long getPeakCommitLatencyNanos() {
        return commitLatency.getPeakNanos(context.getNanoTime());
    }

    /** Commits an entry without effect if the log is idle, so that the commit latency is a recent one. */
    public void refreshCommitLatency() {
        if (state.getCommitIndex() == log.getLastIndex()) {
            appendControlEntry(new NoOperation());
        }
    }

    public long getCommitStallNanos() {
        return state.getCommitIndex() == log.getLastIndex() ? 0 : context.getNanoTime() - commitProgressNanos;
    }

    public long getFollowerLagNanos() {
        return Math.max(syncLink.getLagNanos(), asyncLink.getLagNanos());
    }

    /** Returns the followers that acknowledge promptly, the asynchronous one first. */
    public List<Member> listResponsiveFollowers() {
        return List.of(asyncLink, syncLink).stream()
                .filter(link -> link.isStreaming() && link.getLagNanos() < 10 * REPORTED_LAG_NANOS)
                .map(FollowerLink::getMember)
                .toList();
    }

    public boolean hasWholeLog(String nodeId) {
        return links.stream()
                .anyMatch(link ->
                        link.getMember().nodeId().equals(nodeId) && link.getDurableIndex() == log.getLastIndex());
    }

    /** Returns the first log index that a follower needs, as far as the limit on pinned log allows. */
    public long getRetainedIndex() {
        long index = Math.min(syncLink.getRetainedIndex(), asyncLink.getRetainedIndex());
        return Math.max(index, log.findIndexBeforeEnd(context.settings().pinnedLogBytes()));
    }

    public GroupClock getGroupClock() {
        return groupClock;
    }

    /** Appends an entry to the next batch, and returns its index. */
    public long appendEntry(byte[] payload) {
        if (state.getCommitIndex() == log.getLastIndex()) {
            commitProgressNanos = context.getNanoTime();
        }
        uncommittedBytes += payload.length;
        unsubmittedBytes += payload.length;
        flushTask.deferRun();
        return log.appendEntry(new LogEntry(route.term(), payload));
    }

    public long appendControlEntry(ControlEntry entry) {
        expediteFlush();
        return appendEntry(entry.encodePayload());
    }

    /**
     * Withholds new entries, such as those of moves, until the fence of a switchover is due. One that reached only the
     * other follower would make the chosen follower ineligible.
     */
    public void suspendSubmission() {
        isSubmissionSuspended = true;
        context.environment().scheduleTask(SUSPENSION_NANOS, () -> {
            isSubmissionSuspended = false;
            flushTask.deferRun();
        });
    }

    /** Submits the next batch without waiting for the commit of the previous one. */
    public void expediteFlush() {
        isFlushUrgent = true;
        flushTask.deferRun();
    }

    @Override
    public void requestReadIndex(long batchId) {
        requestedProbeId = batchId;
        links.forEach(link -> link.requestProbe(batchId));
        flushTask.deferRun();
    }

    @Override
    public void handleMessage(Peer sender, ReplicationMessage message) {
        for (int i = 0; i < links.size(); i++) {
            if (links.get(i).handleMessage(message)) {
                contactNanos = context.getNanoTime();
                flushTask.deferRun();
            }
        }
        if (message instanceof Ack) {
            advanceCommit();
        } else if (message instanceof ReadLoadReport report) {
            for (int i = 0; i < report.shardIds().size(); i++) {
                ShardState shard = state.findShard(report.shardIds().get(i));
                if (shard != null) {
                    shard.countReads(report.readCounts().get(i));
                }
            }
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {
        links.forEach(link -> link.handleDisconnect(peer));
        checkLag();
    }

    @Override
    public void handleDurable() {
        advanceCommit();
    }

    @Override
    public boolean isSettled() {
        return state.getCommitIndex() == log.getLastIndex() && syncLink.isStreaming() && !isAsyncFollowerLagging;
    }

    @Override
    public void handleTick() {
        if (termBeginIndex == Long.MAX_VALUE) {
            beginTerm();
        }
        if (isAnnounced()) {
            links.forEach(FollowerLink::handleTick);
        }
        checkLag();
        flushTask.deferRun();
    }

    @Override
    public void endRole() {
        isClosed = true;
        log.setNeededIndex(Long.MAX_VALUE);
        links.forEach(FollowerLink::endSession);
    }

    private void beginTerm() {
        if (state.isChangingStores()) {
            return;
        }
        if (recoveryPlanner != null) {
            // The operator has declared this member's whole log to be the group's history.
            state.advanceCommit(log.getLastIndex());
            if (state.isChangingStores()) {
                return;
            }
        }
        accountedIndex = log.getLastIndex();
        termBeginIndex = appendControlEntry(
                recoveryPlanner != null
                        ? recoveryPlanner.planRecovery()
                        : new TermBegin(accountedIndex == 0 ? initialShardIds : List.of()));
    }

    /** After a forced recovery the term is announced only when the announcement can include the recovery. */
    private boolean isAnnounced() {
        return recoveryPlanner == null ? termBeginIndex != Long.MAX_VALUE : isServing();
    }

    private void flushBatch() {
        if (isClosed) {
            return;
        }
        boolean isPreviousCommitted = state.getCommitIndex() >= log.getSubmittedIndex();
        if (log.getSubmittedIndex() < log.getLastIndex()
                && !isSubmissionSuspended
                && (isPreviousCommitted || isFlushUrgent || unsubmittedBytes >= MAX_BATCH_BYTES)) {
            log.submitBatch();
            unsubmittedBytes = 0;
            commitLatency.recordSubmission(log.getLastIndex(), context.getNanoTime());
            lagCheckTask.scheduleRun(LAG_CHECK_INTERVAL_NANOS);
        }
        isFlushUrgent = false;
        syncLink.flushEntries();
        asyncLink.flushEntries();
        log.setNeededIndex(Math.min(syncLink.getUnsentIndex(), asyncLink.getUnsentIndex()));
        long probeId = Math.max(syncLink.getConfirmedProbeId(), asyncLink.getConfirmedProbeId());
        if (probeId > confirmedProbeId && probeId == requestedProbeId && isServing()) {
            confirmedProbeId = probeId;
            listener.handleReadIndex(probeId, state.getCommitIndex());
        }
    }

    private void advanceCommit() {
        long index = Math.min(log.getDurableIndex(), syncLink.getDurableIndex());
        if (recoveryPlanner != null) {
            index = Math.max(index, Math.min(log.getDurableIndex(), termBeginIndex));
        }
        if (index < termBeginIndex || index <= state.getCommitIndex()) {
            return;
        }
        for (; accountedIndex < index; accountedIndex++) {
            uncommittedBytes -= log.getEntry(accountedIndex + 1).payload().length;
        }
        commitProgressNanos = context.getNanoTime();
        long latencyNanos = commitLatency.recordCommit(index, commitProgressNanos);
        if (latencyNanos >= 0) {
            metrics.commitTimer().accept(latencyNanos);
        }
        flushTask.deferRun();
        state.advanceCommit(index);
    }

    private void checkLag() {
        if (isClosed) {
            return;
        }
        boolean isSyncSlow = syncLink.getLagNanos() > SWAP_LAG_NANOS;
        boolean isAsyncCurrent = asyncLink.isStreaming() && asyncLink.getDurableIndex() >= state.getCommitIndex();
        boolean isAsyncAhead = asyncLink.getDurableIndex() > syncLink.getDurableIndex();
        if (isAsyncCurrent && (syncLink.isLost() || (isSyncSlow && isAsyncAhead))) {
            swapFollowers();
        }
        isAsyncFollowerLagging = !asyncLink.isStreaming()
                || Math.max(asyncLink.getLagNanos(), asyncLink.getLastLagNanos()) > REPORTED_LAG_NANOS;
        if (state.getCommitIndex() < log.getLastIndex() && (syncLink.isStreaming() || asyncLink.isStreaming())) {
            lagCheckTask.scheduleRun(LAG_CHECK_INTERVAL_NANOS);
        }
    }

    /** Safety does not depend on which follower acknowledges, so the swap needs no log entry. */
    private void swapFollowers() {
        FollowerLink formerSyncLink = syncLink;
        syncLink = asyncLink;
        asyncLink = formerSyncLink;
        route = createRoute(route.roleVersion() + 1);
        metrics.swapCounter().accept(1);
        LOGGER.info(
                "{} is now the semi-synchronous follower", route.syncFollower().nodeId());
        advanceCommit();
        flushTask.deferRun();
        listener.handleRoleChange();
    }

    private GroupRoute createRoute(int roleVersion) {
        Member self = new Member(data.member().getNodeId(), context.settings().address());
        return new GroupRoute(
                data.member().getGroupId(),
                term,
                roleVersion,
                self,
                syncLink.getMember(),
                asyncLink.getMember(),
                requireNonNull(data.member().getMembership()).groupIdentity());
    }

    /** Adopts the followers' new addresses. */
    public void updateAddresses(Membership current) {
        boolean isChanged = false;
        for (FollowerLink link : links) {
            for (Member member : current.members()) {
                isChanged |= link.updateAddress(member);
            }
        }
        if (isChanged) {
            route = createRoute(route.roleVersion() + 1);
            listener.handleRoleChange();
        }
    }

    long getContactNanos() {
        return contactNanos;
    }

    PrimaryMetrics getMetrics() {
        return metrics;
    }

    void requestFlush() {
        flushTask.deferRun();
    }
}

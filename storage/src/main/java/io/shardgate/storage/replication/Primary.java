package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.ForcedRecovery;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.message.ReplicationMessage.ReadLoadReport;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.TaskScope;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.NoOperation;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The primary of one term. It appends entries, submits them to its disk and to both followers as one batch, and commits
 * those that are durable on itself and on either follower of its {@link CommitSet}.
 * {@link CommitPipeline} decides when a batch leaves, and {@link AppendBatcher} when each follower gets it.
 */
public final class Primary implements Role {

    private static final long LAG_CHECK_INTERVAL_NANOS = 5 * MILLISECOND;

    private static final long SUSPENSION_NANOS = 250 * MILLISECOND;
    /** Reads wait this long for the term's first commit, after which every shard can answer them. */
    private static final long FIRST_COMMIT_WAIT_NANOS = 1_000 * MILLISECOND;

    private final NodeContext context;

    private final ReplicatedLog log;
    private final GroupState state;
    private final ReplicaSet replicas;
    private final Listener listener;
    private final PrimaryMetrics metrics;
    private final GroupClock groupClock;
    private final @Nullable RecoveredLog recoveredLog;

    private final long term;
    private final Appoint appointment;
    private final String excludedNodeId;
    private final TaskScope tasks;
    private final CoalescedTask flushTask;
    private final CoalescedTask lagCheckTask;
    private final CommitLatency commitLatency = new CommitLatency();
    private final FollowerLink firstLink;
    private final FollowerLink secondLink;
    private final List<FollowerLink> links;
    private final CommitSet commitSet;
    private final FollowerRoles followerRoles;
    private final AppendBatcher appendBatcher;
    private final CommitPipeline pipeline;

    /** The index of the term's first entry. */
    private long termBeginIndex = Long.MAX_VALUE;

    /** Present once the term's first commit is overdue. */
    private @Nullable InheritedEntries inheritedEntries;

    private long uncommittedBytes;
    private long accountedIndex;
    private boolean isFlushUrgent;
    private boolean isSubmissionSuspended;
    private boolean isHoldingCommits;
    private long commitProgressNanos;
    private long contactNanos;
    private long requestedProbeId;
    private long probeRequestNanos;
    private long confirmedProbeId;

    private int appendedFormatLevel;

    Primary(NodeContext context, MemberData data, Listener listener, PrimaryMetrics metrics, Appoint appointment) {
        this.context = context;

        this.log = data.log();
        this.state = data.state();
        this.replicas = data.replicas();
        this.listener = listener;
        this.metrics = metrics;
        this.groupClock = new GroupClock(
                context.environment(),
                context.clock(),
                context.settings().nodeId(),
                context.outvotedClocks(),
                context.clockHistory());
        this.term = appointment.term();
        this.appointment = appointment;
        this.excludedNodeId = appointment.excludedNodeId();
        ForcedRecovery recovery = appointment.recovery();
        this.recoveredLog = recovery == null ? null : new RecoveredLog(data, recovery);

        this.tasks = new TaskScope(context.environment());
        this.flushTask = tasks.createCoalescedTask(this::flushBatch);
        this.lagCheckTask = tasks.createCoalescedTask(this::checkLag);
        this.commitSet = new CommitSet(state, this::appendControlEntry);
        Membership membership = data.member().getStoredMembership();
        this.links = membership.members().stream()
                .filter(member -> !member.nodeId().equals(data.member().getNodeId()))
                .sorted(Comparator.comparing(member -> !member.nodeId().equals(appointment.syncFollowerId())))
                .map(member -> new FollowerLink(context, data, this, membership.findPosition(member.nodeId()), member))
                .toList();
        this.firstLink = links.get(0);
        this.secondLink = links.get(1);
        this.followerRoles = new FollowerRoles(context, data.member(), commitSet, firstLink, secondLink);
        this.appendBatcher = new AppendBatcher(context, log, commitSet, followerRoles, metrics);
        this.pipeline = new CommitPipeline(log);
        contactNanos = context.getNanoTime();
        commitProgressNanos = contactNanos;
    }

    @Override
    public GroupRoute getRoute() {
        return followerRoles.getRoute();
    }

    /** Returns whether an entry of this term has committed; the committed state then includes the whole earlier log. */
    public boolean isServing() {
        return state.getCommitIndex() >= termBeginIndex;
    }

    /** Returns whether the committed state has every commit of {@code shardId}, which may be so before the primary serves. */
    public boolean hasEveryCommit(int shardId) {
        return isServing() || (inheritedEntries != null && !inheritedEntries.mayChangeShard(shardId));
    }

    @Override
    public boolean isAsyncFollowerLagging() {
        return followerRoles.isAsyncFollowerLagging();
    }

    @Override
    public int getExcludedPosition() {
        return commitSet.getExcludedPosition();
    }

    @Override
    public boolean knowsEveryShard() {
        return isServing();
    }

    /** Returns whether this primary can commit only in a new term, which starts without an exclusion. */
    public boolean needsNewTerm() {
        return commitSet.needsNewTerm(firstLink, secondLink, getCommitStallNanos(), isServing())
                || commitSet.needsNewTerm(secondLink, firstLink, getCommitStallNanos(), isServing());
    }

    /** Returns whether neither follower answers, which is also how a replaced member sees its former group. */
    public boolean isIsolated() {
        return firstLink.isUnreachable() && secondLink.isUnreachable();
    }

    public long getUncommittedBytes() {
        return uncommittedBytes;
    }

    /** Returns whether the uncommitted entries have reached their limit. */
    public boolean isLogFull() {
        return uncommittedBytes >= context.settings().logCacheBytes();
    }

    /** Returns whether a follower that counts for commits can take bulk entries without withholding acknowledgements. */
    public boolean hasFollowerWithTailSpace() {
        return (isCounted(firstLink) && firstLink.hasTailSpace())
                || (isCounted(secondLink) && secondLink.hasTailSpace());
    }

    public long getCommitLatencyNanos() {
        return commitLatency.getTypicalNanos();
    }

    public long getMedianCommitLatencyNanos() {
        return commitLatency.getMedianNanos();
    }

    /** Returns when the commit index last began to advance, or when an entry was appended to a log without uncommitted ones. */
    public long getCommitProgressNanos() {
        return commitProgressNanos;
    }

    public long getPeakCommitLatencyNanos() {
        return commitLatency.getPeakNanos(context.getNanoTime());
    }

    /** See {@link SlowCommitDetector#pollSlowIntervalCount}. */
    public long pollSlowIntervalCount() {
        commitLatency.getSlowCommits().setStoresBehind(replicas.areStoresBehind());
        return commitLatency.getSlowCommits().pollSlowIntervalCount(context.getNanoTime());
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
        return Math.max(firstLink.getLagNanos(), secondLink.getLagNanos());
    }

    /** Returns the followers that acknowledge promptly, the asynchronous one first. */
    public List<Member> listResponsiveFollowers() {
        return followerRoles.listResponsiveFollowers();
    }

    /** Returns null if both followers have sent a message within {@code maxSilenceNanos}. */
    public @Nullable Member findSilentFollower(long maxSilenceNanos) {
        for (FollowerLink link : links) {
            if (link.getSilenceNanos() > maxSilenceNanos) {
                return link.getMember();
            }
        }
        return null;
    }

    public boolean hasWholeLog(String nodeId) {
        return links.stream()
                .anyMatch(link ->
                        link.getMember().nodeId().equals(nodeId) && link.getDurableIndex() == log.getLastIndex());
    }

    /** Returns the first log index that a follower needs, as far as the limit on pinned log allows. */
    public long getRetainedIndex() {
        return log.limitFollowerPin(Math.min(firstLink.getRetainedIndex(), secondLink.getRetainedIndex()));
    }

    public GroupClock getGroupClock() {
        return groupClock;
    }

    /** Appends an entry to the next batch, and returns its index. */
    public long appendEntry(byte[] payload) {
        if (tasks.isCancelled()) {
            throw new IllegalStateException(
                    "the primary of term=" + term + " has ended, at lastIndex=" + log.getLastIndex());
        }
        if (state.getCommitIndex() == log.getLastIndex()) {
            commitProgressNanos = context.getNanoTime();
        }
        uncommittedBytes += payload.length;
        pipeline.recordEntry(payload.length);
        flushTask.deferRun();
        return log.appendEntry(new LogEntry(term, payload));
    }

    public long appendControlEntry(ControlEntry entry) {
        expediteFlush();
        return appendEntry(entry.encodePayload(Math.max(appendedFormatLevel, state.getFormatLevel())));
    }

    /** Logs {@code formatLevel} unless the group has reached it, or this term has logged it. */
    public void raiseFormatLevel(int formatLevel) {
        if (formatLevel > Math.max(appendedFormatLevel, state.getFormatLevel())) {
            appendedFormatLevel = formatLevel;
            appendControlEntry(new ControlEntry.FormatLevelRaise(formatLevel));
        }
    }

    /**
     * Withholds new entries, such as those of moves, until the fence of a switchover is due. One that reached only the
     * other follower would make the chosen follower ineligible.
     */
    public void suspendSubmission() {
        isSubmissionSuspended = true;
        appendBatcher.suspendBatching();
        tasks.scheduleTask(SUSPENSION_NANOS, () -> {
            isSubmissionSuspended = false;
            flushTask.deferRun();
        });
    }

    /** Keeps the commit index unchanged until {@link #releaseCommits}. Appends and reads continue. */
    public void holdCommits() {
        isHoldingCommits = true;
    }

    public boolean isHoldingCommits() {
        return isHoldingCommits;
    }

    public void releaseCommits() {
        isHoldingCommits = false;
        if (!tasks.isCancelled()) {
            commitLatency.discardSample();
            advanceCommit();
        }
    }

    /** Submits the next batch without waiting for the previous one, and sends it to both followers. */
    public void expediteFlush() {
        isFlushUrgent = true;
        appendBatcher.suspendBatching();
        flushTask.deferRun();
    }

    /** Sends every batch to both followers at once, for {@code durationNanos}. */
    public void expediteThirdCopy(long durationNanos) {
        appendBatcher.suspendBatching(durationNanos);
        flushTask.deferRun();
    }

    @Override
    public void requestReadIndex(long batchId) {
        requestedProbeId = batchId;
        probeRequestNanos = context.getNanoTime();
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
                    shard.countReads(
                            report.readCounts().get(i),
                            report.scannedKeyCounts().get(i));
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
        if (log.getSubmittedIndex() < log.getLastIndex()) {
            flushTask.deferRun();
        }
        advanceCommit();
    }

    @Override
    public boolean isQuiescent() {
        return state.getCommitIndex() == log.getLastIndex() && followerRoles.isQuiescent();
    }

    @Override
    public void handleTick() {
        if (termBeginIndex == Long.MAX_VALUE) {
            beginTerm();
        }
        if (termBeginIndex != Long.MAX_VALUE) {
            links.forEach(FollowerLink::handleTick);
        }
        if (isServing()) {
            commitSet.updateFollower(firstLink, secondLink, listener.isCoordinatorReachable());
            commitSet.updateFollower(secondLink, firstLink, listener.isCoordinatorReachable());
        } else if (inheritedEntries == null
                && recoveredLog == null
                && termBeginIndex != Long.MAX_VALUE
                && getCommitStallNanos() >= FIRST_COMMIT_WAIT_NANOS) {
            inheritedEntries = new InheritedEntries(log, state.getCommitIndex());
        }
        advanceCommit();
        checkLag();
        flushTask.deferRun();
    }

    @Override
    public void endRole() {
        tasks.cancelTasks();
        log.setNeededIndex(Long.MAX_VALUE);
        links.forEach(FollowerLink::endSession);
    }

    private void beginTerm() {
        if (state.isChangingStores() || (recoveredLog != null && !recoveredLog.advanceRecovery())) {
            return;
        }
        accountedIndex = log.getLastIndex();
        appendedFormatLevel = appointment.formatLevel();
        termBeginIndex = appendControlEntry(new TermBegin(
                accountedIndex == 0 ? appointment.initialShardIds() : List.of(),
                appointment.pools(),
                appointment.formatLevel(),
                appointment.restartSequence(),
                accountedIndex == 0 ? appointment.restoredShards() : List.of()));
        links.stream()
                .filter(link -> link.getMember().nodeId().equals(excludedNodeId))
                .forEach(link ->
                        commitSet.excludeFollower(link, "it is blank, or has been absent since an earlier exclusion"));
    }

    private void flushBatch() {
        if (log.getSubmittedIndex() < log.getLastIndex()
                && !isSubmissionSuspended
                && (isFlushUrgent || pipeline.isBatchDue(state.getCommitIndex()))) {
            if (state.getCommitIndex() < log.getSubmittedIndex()) {
                metrics.pipelinedBatchCounter().accept(1);
            }
            pipeline.submitBatch();
            commitLatency.recordSubmission(log.getLastIndex(), context.getNanoTime());
            scheduleLagCheck();
        }
        isFlushUrgent = false;
        flushLinks();
        log.setNeededIndex(Math.min(firstLink.getUnsentIndex(), secondLink.getUnsentIndex()));
        long probeId = Math.max(getCountedProbeId(firstLink), getCountedProbeId(secondLink));
        if (probeId > confirmedProbeId && probeId == requestedProbeId && (isServing() || inheritedEntries != null)) {
            confirmedProbeId = probeId;
            listener.handleReadIndex(probeId, state.getCommitIndex());
        }
    }

    private void flushLinks() {
        if (!appendBatcher.isEnabled()) {
            firstLink.flushEntries();
            secondLink.flushEntries();
            return;
        }
        if (uncommittedBytes >= CommitPipeline.FULL_BATCH_BYTES) {
            appendBatcher.suspendBatching();
        }
        if (appendBatcher.flushLinks(
                confirmedProbeId < requestedProbeId ? context.getNanoTime() - probeRequestNanos : 0)) {
            scheduleLagCheck();
        }
    }

    /** Delayed appends share this timer, because each timer costs a wake-up. */
    private void scheduleLagCheck() {
        lagCheckTask.scheduleRun(
                appendBatcher.isEnabled() ? AppendBatcher.CHECK_INTERVAL_NANOS : LAG_CHECK_INTERVAL_NANOS);
    }

    private long getCountedProbeId(FollowerLink link) {
        return isCounted(link) ? link.getConfirmedProbeId() : 0;
    }

    /** An unverified follower may lack a store. It commits only the start of the term, which its verification needs. */
    private long getCountedIndex(FollowerLink link) {
        long index = isCounted(link) ? link.getDurableIndex() : 0;
        return link.isVerified() ? index : Math.min(index, termBeginIndex);
    }

    private void advanceCommit() {
        long followerIndex = Math.max(getCountedIndex(firstLink), getCountedIndex(secondLink));
        long index = Math.min(log.getDurableIndex(), followerIndex);

        if (isHoldingCommits || index < termBeginIndex || index <= state.getCommitIndex()) {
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
        if (tasks.isCancelled()) {
            return;
        }
        if (followerRoles.updateRoles(state.getCommitIndex())) {
            metrics.swapCounter().accept(1);
            flushTask.deferRun();
            listener.handleRoleChange();
        }
        if (appendBatcher.isEnabled()) {
            flushTask.deferRun();
        }
        if (followerRoles.isSwapPossible()) {
            scheduleLagCheck();
        }
    }

    /** Adopts the followers' incarnations, disks and addresses from a stored member list. */
    void updateMembers(Membership membership) {
        links.forEach(link -> link.updateMember(membership.members().get(link.getPosition())));
        followerRoles.updateRoute();
        // The tick announces the term to a new process, and counts the acknowledgements of a newly listed disk.
        handleTick();
    }

    boolean isCounted(FollowerLink link) {
        return commitSet.isCounted(link);
    }

    int getExcludedPositionAt(long index) {
        return commitSet.getExcludedPositionAt(index);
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

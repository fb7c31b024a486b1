package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ExportFailure;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.message.MoveMessage.ExportStart;
import io.shardgate.core.message.MoveMessage.LocalExport;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.MoveMessage.SlowSenderReport;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Obtains a move's checkpoint from a source member: a follower where possible, and another member if that lags, fails or is slow. */
final class CheckpointSelector {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSelector.class);
    private static final long REQUEST_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long REPLY_TIMEOUT_NANOS = 7 * SECOND;

    /** Applies to an exporter that has its checkpoint but lags in replication. A new one may have none of the copied files. */
    private static final long LAGGING_REPLY_TIMEOUT_NANOS = SECOND;

    private static final long MIN_START_TIMEOUT_NANOS = 15 * MILLISECOND;

    /** The move waits for a lagging follower about half as long as the copy would load the primary instead. */
    private static final long START_TIMEOUT_NANOS_PER_BYTE = 2;

    /** A primary sends this much in under half a second. */
    private static final long SMALL_SHARD_BYTES = 64 << 20;

    /** Two senders whose rates differ by less than this factor are limited by the link or the receiver. */
    private static final double SIMILAR_RATE_FACTOR = 1.5;

    /** Only a small node or a simulation has a log cache that lowers it. */
    private static final long MIN_ROUND_BACKLOG_BYTES = 16 << 20;

    private enum ExportStep {
        REQUESTED,
        STARTED,
        SERVED
    }

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private final CopyRounds rounds;
    private final LocalExports localExports;
    private final TreeMap<String, String> failuresByNodeId = new TreeMap<>();
    private final TreeMap<String, Long> slowRatesByNodeId = new TreeMap<>();
    private final Set<String> timedOutNodeIds = new HashSet<>();
    private @Nullable Member exporter;
    private ExportStep step = ExportStep.REQUESTED;
    private @Nullable CheckpointLocation checkpoint;
    private long requestedNanos;
    private long lastReplyNanos;
    /** The minimum sequence of the round to which {@link #checkpoint} belongs. */
    private long offeredMinSequence;

    CheckpointSelector(MoveContext context, ShardState shard, MovePlan plan) {
        this.context = context;
        this.shard = shard;
        this.plan = plan;
        this.localExports = new LocalExports(context, plan);
        this.rounds = new CopyRounds(
                Math.min(MIN_ROUND_BACKLOG_BYTES, context.node().settings().logCacheBytes() / 4));
    }

    @Nullable
    CheckpointLocation getCheckpoint() {
        return checkpoint;
    }

    /** {@code backlogBytes} is the size of the shard's writes since the checkpoint. */
    MoveOffer createOffer(long backlogBytes, long minBytesPerSecond) {
        return new MoveOffer(
                plan.getIdentity(),
                plan,
                shard.getLostRanges(),
                checkpoint,
                context.primary().pollSlowIntervalCount(),
                offeredMinSequence,
                isProvisional(backlogBytes),
                minBytesPerSecond,
                localExports.listExports());
    }

    /** Requests a later checkpoint if the target has copied the current one, and a further round is worthwhile. */
    void handleProvisionalCopy(String checkpointId, long backlogBytes) {
        if (exporter != null
                && checkpoint != null
                && checkpoint.checkpointId().equals(checkpointId)
                && checkpoint.sequence() >= rounds.getMinSequence()
                && isProvisional(backlogBytes)) {
            LOGGER.info("moveId={} copies a later checkpoint, instead of backlogBytes={}", plan.moveId(), backlogBytes);
            context.metrics().copyRoundCounter().accept(1);
            rounds.beginRound(shard.getSequence(), backlogBytes, context.getNanoTime());
            context.sendToMember(exporter, new ExportRequest(plan.getIdentity(), rounds.getMinSequence()));
        }
    }

    private boolean isProvisional(long backlogBytes) {
        return checkpoint != null
                && !localExports.isComplete()
                && context.data().state().getFormatLevel() >= FormatLevels.FILE_CATCH_UP
                && rounds.isProvisional(
                        checkpoint.sequence(), checkpoint.byteCount(), backlogBytes, context.getNanoTime());
    }

    /** Repeats the request, so that a restarted exporter creates the checkpoint again. */
    void requestCheckpoint() {
        localExports.requestCheckpoints(rounds.getMinSequence());
        List<Member> candidates = listCandidates();
        if (candidates.isEmpty()) {
            return;
        }
        Member current = exporter;
        if (current != null
                && context.getNanoTime() - lastReplyNanos >= getTimeoutNanos(candidates.contains(current))) {
            timedOutNodeIds.add(current.nodeId());
            current = null;
        }
        if (current == null || failuresByNodeId.containsKey(current.nodeId())) {
            current = candidates.stream()
                    .filter(member -> !timedOutNodeIds.contains(member.nodeId()))
                    .findFirst()
                    .orElse(candidates.getLast());
        }
        sendRequest(current, "the previous one failed or did not answer in time");
    }

    /** Returns why no member can serve a checkpoint, or null if one may. */
    @Nullable
    String findFailure() {
        return failuresByNodeId.size()
                        < context.primary().getRoute().listMembers().size()
                ? null
                : "no source member can create a checkpoint: " + failuresByNodeId;
    }

    /** Returns whether an offered checkpoint has changed. */
    boolean handleMessage(MoveMessage message) {
        CheckpointLocation previous = checkpoint;
        List<LocalExport> previousExports = localExports.listExports();
        localExports.handleMessage(message);
        switch (message) {
            case ExportFailure failure -> failuresByNodeId.put(failure.nodeId(), failure.reason());
            case ExportStart start
            when isExporter(start.nodeId()) && step == ExportStep.REQUESTED -> step = ExportStep.STARTED;
            case ExportReply reply
            when isExporter(reply.nodeId()) -> {
                step = ExportStep.SERVED;
                lastReplyNanos = context.getNanoTime();
                checkpoint = reply.checkpoint();
                offeredMinSequence = checkpoint.sequence() >= rounds.getMinSequence() ? rounds.getMinSequence() : 0;
            }
            case SlowSenderReport report when step == ExportStep.SERVED -> replaceSlowSender(report);
            default -> {}
        }
        return !Objects.equals(previous, checkpoint) || !previousExports.equals(localExports.listExports());
    }

    /** Selects a member that has not been slow, or else the fastest. */
    private void replaceSlowSender(SlowSenderReport report) {
        if (checkpoint == null || !checkpoint.checkpointId().equals(report.checkpointId())) {
            return;
        }
        long bytesPerSecond = report.bytesPerSecond();
        slowRatesByNodeId.remove(checkpoint.nodeId());
        boolean isOtherSenderSimilar = slowRatesByNodeId.values().stream()
                .anyMatch(
                        rate -> Math.max(rate, bytesPerSecond) <= SIMILAR_RATE_FACTOR * Math.min(rate, bytesPerSecond));
        slowRatesByNodeId.put(checkpoint.nodeId(), bytesPerSecond);
        // Two unreachable senders say nothing about the third.
        if (!isOtherSenderSimilar || bytesPerSecond == 0) {
            listCandidates().stream()
                    .max(Comparator.comparingLong(
                            member -> slowRatesByNodeId.getOrDefault(member.nodeId(), Long.MAX_VALUE)))
                    .ifPresent(member ->
                            sendRequest(member, "the previous one sent only bytesPerSecond=" + bytesPerSecond));
        }
    }

    private void sendRequest(Member member, String replacementReason) {
        long nowNanos = context.getNanoTime();
        if (!member.equals(exporter)) {
            if (exporter != null) {
                LOGGER.info("The sender of moveId={} is now {}: {}", plan.moveId(), member.nodeId(), replacementReason);
            }
            exporter = member;
            step = ExportStep.REQUESTED;
            lastReplyNanos = nowNanos;
        } else if (nowNanos - requestedNanos < REQUEST_INTERVAL_NANOS) {
            return;
        }
        requestedNanos = nowNanos;
        context.sendToMember(member, new ExportRequest(plan.getIdentity(), rounds.getMinSequence()));
    }

    private long getTimeoutNanos(boolean isResponsive) {
        if (!isResponsive) {
            return step == ExportStep.SERVED ? LAGGING_REPLY_TIMEOUT_NANOS : 0;
        } else if (step != ExportStep.REQUESTED) {
            return REPLY_TIMEOUT_NANOS;
        }
        return Math.min(
                REPLY_TIMEOUT_NANOS,
                MIN_START_TIMEOUT_NANOS
                        + 2 * context.primary().getCommitLatencyNanos()
                        + START_TIMEOUT_NANOS_PER_BYTE
                                * Math.max(0, shard.getReplica().getSizeBytes() - SMALL_SHARD_BYTES));
    }

    private List<Member> listCandidates() {
        List<Member> candidates = new ArrayList<>(context.primary().listResponsiveFollowers());
        candidates.add(context.primary().getRoute().primary());
        candidates.removeIf(member -> failuresByNodeId.containsKey(member.nodeId()));
        return candidates;
    }

    private boolean isExporter(String nodeId) {
        return exporter != null && exporter.nodeId().equals(nodeId);
    }
}

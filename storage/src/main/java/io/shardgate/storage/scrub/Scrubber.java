package io.shardgate.storage.scrub;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DecisionNotice;
import io.shardgate.core.message.RepairMessage.CopyOrigin;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.storage.log.ControlEntry.DisputeDecision;
import io.shardgate.storage.log.ControlEntry.ScrubBegin;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import io.shardgate.storage.log.ControlEntry.ScrubEntry;
import io.shardgate.storage.repair.PeerReports;
import io.shardgate.storage.repair.RepairService;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scrubs one shard of the group at a time. The primary logs ScrubBegin, every member reports the digest of the shard at that
 * entry, and the primary logs the three digests in ScrubEnd. A scrub continues across a change of primary.
 */
public final class Scrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
    private static final int PEER_COUNT = 2;

    private record RunningScrub(StoreId storeId, long beginIndex, ShardScrub scrub) {}

    private final NodeContext context;
    private final MemberData data;

    private final PeerReports peerReports;
    private final ScrubSchedule schedule;
    private final LongConsumer scrubCounter;
    private @Nullable RunningScrub running;
    private @Nullable DecisionNotice loggedNotice;
    // These two identify the last scrub entry that this member appended as a primary.
    private long appendedTerm;
    private long appendedIndex;

    public Scrubber(NodeContext context, MemberData data, RepairService repairs) {
        this.context = context;
        this.data = data;

        this.peerReports = repairs.getPeerReports();
        this.schedule = new ScrubSchedule(context, data.state());
        Metrics metrics = context.getMetrics();
        this.scrubCounter =
                metrics.createCounter("shardgate_scrubs_total", "Scrubs of a shard that this member completed");
        metrics.registerGauge(
                "shardgate_scrub_age_seconds",
                "Longest time since a successful scrub of an owned shard",
                () -> schedule.getMaxAgeMillis() / 1000.0);
        metrics.registerGauge(
                "shardgate_scrub_interval_seconds",
                "Configured time between the scrubs of a shard",
                () -> context.settings().scrub().intervalMillis() / 1000.0);
        metrics.registerGauge(
                "shardgate_mismatched_shards",
                "Shards whose last scrub found different content and could not repair it",
                () -> data.state().listShards().stream()
                        .filter(ShardState::isDisputed)
                        .count());
    }

    /** Runs when {@code entry} takes effect, before any later entry does. */
    public void handleEntry(ShardState shard, ScrubEntry entry) {
        if (entry instanceof ScrubEnd end && running != null && running.beginIndex() == end.beginIndex()) {
            LOGGER.info(
                    "Scrubbed shardId={}: digests={}",
                    shard.getShardId(),
                    end.digests().stream().map(Long::toHexString).toList());
            scrubCounter.accept(1);
            running.scrub().applyResult(end, data.state().getCommitIndex(), shard);
        }
        stopScrub();
        if (shard.isDisputed()) {
            // Its start delay counts from ScrubEnd, so that another shard's scrub can begin meanwhile.
            schedule.recordAttempt(shard);
        }
        if (entry instanceof ScrubBegin && shard.getPhase().isOwner()) {
            schedule.recordAttempt(shard);
            ShardReplica replica = data.replicas().findReplica(shard.getStoreId());
            // A store that is ahead of the log no longer has the rows at this entry.
            if (replica != null && replica.getCommittedSequence() == shard.getSequence()) {
                running = new RunningScrub(
                        shard.getStoreId(),
                        data.state().getCommitIndex(),
                        new ShardScrub(context, data.replicas(), replica));
                reportProgress(running);
            }
        }
    }

    public void requestScrub(int shardId) {
        schedule.requestScrub(shardId);
    }

    /** Logs an operator's decision, unless the dispute has changed since the coordinator read it. */
    public void logDecision(DecisionNotice notice, @Nullable Primary primary) {
        ShardState shard = data.state().findShard(notice.shardId());
        if (primary != null
                && shard != null
                && shard.isDisputed()
                && shard.getScrubResult().changeIndex() == notice.changeIndex()
                && notice.term() == data.member().getTerm()
                && !notice.equals(loggedNotice)) {
            LOGGER.warn("Logging {} for the disputed shardId={}", notice.decision(), notice.shardId());
            loggedNotice = notice;
            primary.appendControlEntry(new DisputeDecision(notice.shardId(), notice.decision()));
        }
    }

    /** {@code primary} is this member's role while it is the serving primary. */
    public void handleTick(@Nullable Primary primary) {
        schedule.updateShards();
        List<StoreReport> reports = peerReports.listRecentReports();
        if (running != null && canComplete(running, reports, primary != null)) {
            reportProgress(running);
        } else {
            stopScrub();
        }
        boolean hasUncommittedEntry = appendedTerm == data.member().getTerm()
                && appendedIndex > data.state().getCommitIndex();
        if (primary != null
                && !hasUncommittedEntry
                && reports.size() == PEER_COUNT
                && reports.stream().noneMatch(StoreReport::isBlank)) {
            createNextEntry(reports).ifPresent(entry -> {
                appendedTerm = data.member().getTerm();
                appendedIndex = primary.appendControlEntry(entry);
            });
        }
    }

    /**
     * A peer that has passed ScrubBegin without taking part never will. A follower still keeps its digest, because that
     * peer may have passed ScrubEnd too. The digests of a former store say nothing about a shard that has moved away and back.
     */
    private boolean canComplete(RunningScrub current, List<StoreReport> reports, boolean isPrimary) {
        return isStoreUnchanged(current)
                && !(isPrimary
                        && reports.stream()
                                .anyMatch(report -> report.commitIndex() >= current.beginIndex()
                                        && report.scrubIndex() != current.beginIndex()));
    }

    private boolean isStoreUnchanged(RunningScrub current) {
        ShardState shard = data.state().findShard(current.storeId().shardId());
        return shard != null
                && shard.getStoreId().equals(current.storeId())
                && !current.scrub().isAbandoned();
    }

    private void reportProgress(RunningScrub current) {
        peerReports.setScrubProgress(
                current.beginIndex(), current.scrub().getDigest(), () -> isStoreUnchanged(current));
    }

    private Optional<ScrubEntry> createNextEntry(List<StoreReport> reports) {
        RunningScrub current = running;
        if (current == null) {
            return schedule.findDueShard(shard -> data.replicas().getLineage().isCopy(shard.getStoreId())
                            || reports.stream()
                                    .anyMatch(report -> report.copiedShardIds().contains(shard.getShardId())))
                    .map(shard -> new ScrubBegin(shard.getShardId()));
        }
        List<Long> digests = new ArrayList<>(List.of(current.scrub().getDigest()));
        reports.forEach(report -> digests.add(report.scrubIndex() == current.beginIndex() ? report.digest() : 0));
        List<Long> copiedDigests = new ArrayList<>(current.scrub().isOfCopy() ? digests.subList(0, 1) : List.of());
        reports.stream()
                .filter(report ->
                        report.copiedShardIds().contains(current.storeId().shardId()))
                .forEach(report -> copiedDigests.add(report.digest()));
        // Three copies of one checkpoint were equal, so each difference has arisen on a single member.
        CopyOrigin origin = current.scrub().findOrigin();
        boolean hasCommonOrigin = origin != null
                && reports.stream().allMatch(report -> report.copyOrigins().contains(origin));
        boolean hasCopiedMajority = !hasCommonOrigin
                && copiedDigests.stream().anyMatch(digest -> Collections.frequency(digests, digest) == 2);
        ShardState scrubbedShard = data.state().findShard(current.storeId().shardId());
        List<Long> diskIds = Stream.concat(
                        Stream.of(data.member().getDiskId()), reports.stream().map(StoreReport::diskId))
                .toList();
        return digests.contains(0L) || scrubbedShard == null
                ? Optional.empty()
                : Optional.of(new ScrubEnd(
                        current.storeId().shardId(),
                        current.beginIndex(),
                        context.environment().getWallClockMillis(),
                        digests,
                        hasCopiedMajority,
                        diskIds,
                        scrubbedShard.isDisputed() ? diskIds : List.of()));
    }

    private void stopScrub() {
        if (running != null) {
            running.scrub().abandonScrub();
            running = null;
            peerReports.setScrubProgress(0, 0, () -> false);
        }
    }
}

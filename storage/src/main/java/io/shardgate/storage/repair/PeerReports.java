package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreSize;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreLineage;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.PeerDamage;
import io.shardgate.storage.state.ShardState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exchanges {@link StoreReport}s with the other two members, and derives from them which shards may take writes. */
public final class PeerReports {
    private static final long REPORT_INTERVAL_NANOS = SECOND;
    private static final long SILENCE_NANOS = 3 * SECOND;

    private record ReceivedReport(StoreReport report, long receivedNanos) {}

    private final NodeContext context;
    private final MemberData data;
    private final long initialFirstIndex;
    private final Map<String, ReceivedReport> reportsByNodeId = new HashMap<>();
    private final Set<String> rebuildingNodeIds = new HashSet<>();
    private long nextReportNanos;
    private long scrubIndex;
    private long digest;
    private BooleanSupplier isScrubbedStoreUnchanged = () -> false;
    private SpaceLevel reportedSpaceLevel = SpaceLevel.NORMAL;
    private boolean hasPeerWithLowSpace;
    private long commitLatencyNanos;
    private long slowIntervalCount;
    private boolean needsStoreSizes;

    PeerReports(NodeContext context, MemberData data) {
        this.context = context;
        this.data = data;
        this.initialFirstIndex = data.log().getFirstIndex();
        this.nextReportNanos = context.getNanoTime();
    }

    static List<Member> listPeers(LocalMember member) {
        Membership membership = member.getMembership();
        return membership == null
                ? List.of()
                : membership.members().stream()
                        .filter(other -> !other.nodeId().equals(member.getNodeId()))
                        .toList();
    }

    /**
     * Sets the components of these names in this member's reports. A report also says whether the store is a copy, so it has
     * the digest only while {@code isStoreUnchanged}.
     */
    public void setScrubProgress(long newScrubIndex, long newDigest, BooleanSupplier isStoreUnchanged) {
        isScrubbedStoreUnchanged = isStoreUnchanged;
        if (scrubIndex != newScrubIndex || digest != newDigest) {
            scrubIndex = newScrubIndex;
            digest = newDigest;
            nextReportNanos = context.getNanoTime();
        }
    }

    /** Returns the last report of each peer that has sent one in the last seconds. */
    public List<StoreReport> listRecentReports() {
        return listReports(SILENCE_NANOS);
    }

    /** Returns the age of each member's last report, in the order of the member list. It is 0 for this member, and the maximum without a report. */
    public List<Integer> listSilenceMillis() {
        Membership membership = data.member().getMembership();
        return membership == null
                ? List.of()
                : membership.members().stream()
                        .map(member -> member.nodeId().equals(data.member().getNodeId()) ? 0 : getSilenceMillis(member))
                        .toList();
    }

    private int getSilenceMillis(Member peer) {
        ReceivedReport received = reportsByNodeId.get(peer.nodeId());
        return received == null
                ? Integer.MAX_VALUE
                : Math.clamp(
                        (context.getNanoTime() - received.receivedNanos()) / NodeContext.MILLISECOND,
                        0,
                        Integer.MAX_VALUE);
    }

    /** {@code latencyNanos} is positive exactly while this member is a serving primary. */
    public void setCommitLatencyNanos(long latencyNanos) {
        commitLatencyNanos = latencyNanos;
    }

    public void setSlowIntervalCount(long count) {
        slowIntervalCount = count;
    }

    public boolean hasRebuildingPeer() {
        return listRecentReports().stream().anyMatch(StoreReport::needsStoreSizes);
    }

    /**
     * Returns the log index up to which both peers have the store of {@code shardId}, in the history after the forced recovery of {@code
     * recoveryTerm}; or -1. This member holds nothing of that shard up to there that is not in two other places.
     */
    public long findRedundantIndex(int shardId, long recoveryTerm) {
        List<Long> indexes = listRecentReports().stream()
                .filter(report -> !report.isBlank() && !report.isDamaged(shardId))
                .filter(report -> report.recoveryTerm() == recoveryTerm)
                .map(StoreReport::commitIndex)
                .toList();
        return indexes.size() < 2 ? -1 : Collections.min(indexes);
    }

    /** Returns the first log index that the other follower would need if this one became the primary, within the primary's limit. */
    public long getRetainedIndex() {
        List<StoreReport> reports = listReports(Long.MAX_VALUE);
        // A peer that has not reported may need the whole log, until the limit has discarded its start.
        long neededIndex = reports.size() < 2 && data.log().getFirstIndex() == initialFirstIndex
                ? 0
                : reports.stream()
                        .filter(report -> !report.equals(findPrimaryReport()) && mayContinueLog(report))
                        .mapToLong(report -> report.commitIndex() + 1)
                        .min()
                        .orElse(Long.MAX_VALUE);
        return data.log().limitFollowerPin(neededIndex);
    }

    /**
     * Returns the first log index that a peer needs whose rebuild has met damage on the other one. Its snapshot then copies the stores
     * before it takes any entry, and would start again if the log had been discarded meanwhile.
     */
    private long updateRebuildIndex() {
        List<StoreReport> reports = listRecentReports();
        for (StoreReport report : reports) {
            if (!report.needsStoreSizes()
                    && report.commitIndex() + 1 >= data.log().limitFollowerPin(0)) {
                rebuildingNodeIds.remove(report.nodeId());
            } else if (report.needsStoreSizes()
                    && reports.stream()
                            .anyMatch(other -> !other.equals(report)
                                    && !other.damagedShardIds().isEmpty())) {
                rebuildingNodeIds.add(report.nodeId());
            }
        }
        long neededIndex = reports.stream()
                .filter(report -> rebuildingNodeIds.contains(report.nodeId()))
                .mapToLong(report -> report.commitIndex() + 1)
                .min()
                .orElse(Long.MAX_VALUE);
        return Math.max(
                neededIndex,
                data.log().findIndexBeforeEnd(data.log().getBudget().getRebuildPinBytes()));
    }

    @Nullable
    StoreReport findPrimaryReport() {
        return listRecentReports().stream()
                .filter(report -> report.commitLatencyNanos() > 0)
                .findFirst()
                .orElse(null);
    }

    /**
     * Lists the peers that have the store which an operator has chosen. Without one, it lists both with a running follower first, because a copy from
     * it spares the primary and survives the primary's failure.
     */
    List<Member> listCopySources(ShardState shard) {
        List<String> holderIds = DisputedStores.listChosenStoreHolders(shard, listRecentReports());
        if (!holderIds.isEmpty()) {
            return listPeers(data.member()).stream()
                    .filter(peer -> holderIds.contains(peer.nodeId()))
                    .toList();
        }
        List<String> followerIds = listRecentReports().stream()
                .filter(report -> report.commitLatencyNanos() == 0)
                .map(StoreReport::nodeId)
                .toList();
        return listPeers(data.member()).stream()
                .sorted(Comparator.comparing(peer -> !followerIds.contains(peer.nodeId())))
                .toList();
    }

    void setNeedsStoreSizes(boolean isNeeded) {
        needsStoreSizes = isNeeded;
        nextReportNanos = context.getNanoTime();
    }

    void handleReport(StoreReport report) {
        reportsByNodeId.put(report.nodeId(), new ReceivedReport(report, context.getNanoTime()));
        updateShards();
        updatePeerSpace();
    }

    void handleTick() {
        data.compactor().setRebuildIndex(updateRebuildIndex());
        updateShards();
        updatePeerSpace();
        if (context.getNanoTime() - nextReportNanos >= 0
                || hasPeerWithLowSpace
                || reportedSpaceLevel != context.space().getLevel()
                || data.state().listShards().stream().anyMatch(ShardState::hasDamagedMember)) {
            sendReports();
        }
    }

    void sendReports() {
        if (!data.member().hasJoined()) {
            return;
        }
        nextReportNanos = context.getNanoTime() + REPORT_INTERVAL_NANOS;
        reportedSpaceLevel = context.space().getLevel();
        StoreLineage lineage = data.replicas().getLineage();
        List<StoreId> copies = lineage.listCopies().stream()
                .filter(storeId -> data.state().findShardOf(storeId) != null)
                .toList();
        StoreReport report = new StoreReport(
                data.member().getNodeId(),
                data.member().isBlank(),
                data.log().getFirstIndex(),
                Math.min(data.state().getCommitIndex(), data.log().getDurableIndex()),
                data.state().listDamagedShards().stream()
                        .map(ShardState::getShardId)
                        .toList(),
                scrubIndex,
                isScrubbedStoreUnchanged.getAsBoolean() ? digest : 0,
                data.state().getRecoveryTerm(),
                commitLatencyNanos,
                needsStoreSizes,
                listRequestedSizes(),
                reportedSpaceLevel,
                slowIntervalCount,
                data.replicas().listReplicas().stream()
                        .filter(replica -> data.state().findShardOf(replica.getStoreId()) != null)
                        .mapToLong(ShardReplica::getSizeBytes)
                        .sum(),
                copies.stream().map(StoreId::shardId).toList(),
                copies.stream()
                        .flatMap(storeId -> Stream.ofNullable(lineage.findOrigin(storeId)))
                        .toList(),
                data.member().getDiskId(),
                new DisputedStores(data).describeDisputes(),
                context.space().hasRegainedSpace());
        for (Member member : listPeers(data.member())) {
            Peer peer = context.environment().getPeer(member.nodeId(), member.address());
            if (peer.isWritable()) {
                peer.sendMessage(report);
            }
        }
    }

    /** A peer that has just restarted reports less than its log holds, so only a silent one is given up. */
    private boolean mayContinueLog(StoreReport report) {
        return report.commitIndex() + 1 >= data.log().getFirstIndex()
                || listRecentReports().contains(report);
    }

    private List<StoreSize> listRequestedSizes() {
        return !hasRebuildingPeer()
                ? List.of()
                : data.replicas().listReplicas().stream()
                        .map(replica -> new StoreSize(replica.getStoreId().shardId(), replica.getSizeBytes()))
                        .toList();
    }

    /** The damage of a silent peer still counts, but its intact stores do not, because it may have lost its disk. */
    private void updateShards() {
        List<StoreReport> reports = listReports(Long.MAX_VALUE).stream()
                .filter(report -> !report.isBlank())
                .toList();

        List<StoreReport> recentReports = listRecentReports();
        for (ShardState shard : data.state().listShards()) {
            shard.setPeerDamage(classifyDamage(shard.getShardId(), reports, recentReports));
        }
    }

    private void updatePeerSpace() {
        List<SpaceLevel> levels = listRecentReports().stream()
                .filter(report -> !report.isBlank())
                .map(StoreReport::spaceLevel)
                .toList();
        hasPeerWithLowSpace = levels.stream().anyMatch(level -> level != SpaceLevel.NORMAL);
        context.space().setPeerLevels(levels);
        if (listRecentReports().stream()
                .anyMatch(report -> !report.isBlank()
                        && report.hasRegainedSpace()
                        && report.commitIndex() >= data.log().getLastIndex())) {
            context.space().renewExpiryAllowance();
        }
    }

    private static PeerDamage classifyDamage(int shardId, List<StoreReport> reports, List<StoreReport> recentReports) {
        long neededIndex = -1;
        long intactIndex = -1;
        for (StoreReport report : reports) {
            if (report.isDamaged(shardId)) {
                neededIndex = Math.max(neededIndex, report.firstLogIndex() - 1);
            } else if (recentReports.contains(report)) {
                intactIndex = Math.max(intactIndex, report.commitIndex());
            }
        }
        if (neededIndex < 0) {
            return PeerDamage.NONE;
        }
        return intactIndex >= neededIndex ? PeerDamage.RECOVERABLE : PeerDamage.UNRECOVERABLE;
    }

    private List<StoreReport> listReports(long maxAgeNanos) {
        return listPeers(data.member()).stream()
                .flatMap(peer -> Stream.ofNullable(reportsByNodeId.get(peer.nodeId())))
                .filter(received -> context.getNanoTime() - received.receivedNanos() <= maxAgeNanos)
                .map(ReceivedReport::report)
                .toList();
    }
}

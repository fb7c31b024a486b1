package io.shardgate.storage.repair;

import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.ShardDispute.Decision;
import io.shardgate.core.topology.ShardDispute.StoreContent;
import io.shardgate.storage.shard.StoreLineage.ScrubbedContent;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member gives up a disputed store only after a logged decision, while a peer reports the chosen content, and while no other member lacks its store.
 * {@link RepairService} then copies the chosen store.
 */
record DisputedStores(MemberData data) {
    private static final int PEER_COUNT = 2;

    /** Lists the senders of {@code reports} that have the content which the decision of an open dispute names. */
    static List<String> listChosenStoreHolders(ShardState shard, List<StoreReport> reports) {
        return reports.stream()
                .filter(report -> report.findDisputedContent(shard.getShardId())
                        .filter(content -> isChosen(shard, content))
                        .isPresent())
                .map(StoreReport::nodeId)
                .toList();
    }

    List<ShardDispute> describeDisputes() {
        return data.state().listShards().stream()
                .filter(ShardState::isDisputed)
                .map(shard -> new ShardDispute(
                        shard.getShardId(),
                        shard.getScrubResult().changeIndex(),
                        findContent(shard),
                        data.replicas().getLineage().isCopy(shard.getStoreId()),
                        shard.getScrubResult().decision()))
                .toList();
    }

    void quarantineRejectedStores(List<StoreReport> reports) {
        if (reports.size() < PEER_COUNT || reports.stream().anyMatch(StoreReport::isBlank)) {
            return;
        }
        for (ShardState shard : data.state().listShards()) {
            StoreContent content = shard.isDisputed() ? findContent(shard) : null;
            if (content != null
                    && !isChosen(shard, content)
                    && !listChosenStoreHolders(shard, reports).isEmpty()
                    && !shard.hasDamagedMember()
                    && reports.stream().noneMatch(report -> isReplacedEarlier(shard, report))) {
                shard.getReplica().getHandle().reportDamage("'shard resolve' did not keep " + content);
            }
        }
    }

    /** Two rejected stores are replaced in the order of their node IDs. */
    private boolean isReplacedEarlier(ShardState shard, StoreReport report) {
        return report.nodeId().compareTo(data.member().getNodeId()) < 0
                && report.findDisputedContent(shard.getShardId())
                        .filter(content -> !isChosen(shard, content))
                        .isPresent();
    }

    private static boolean isChosen(ShardState shard, StoreContent content) {
        Decision decision = shard.getScrubResult().decision();
        return shard.isDisputed() && decision != null && decision.content().equals(content);
    }

    /** The shard takes writes during the scrub that begins its dispute, so that scrub's content can be outdated. */
    private @Nullable StoreContent findContent(ShardState shard) {
        ScrubbedContent scrubbed = data.replicas().getLineage().findDisputedContent(shard.getStoreId());
        return scrubbed == null || shard.isDamaged() || scrubbed.content().sequence() != shard.getSequence()
                ? null
                : scrubbed.content();
    }
}

package io.shardgate.storage.replication;

import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes the verification of a member whose log is verified, once it has the store of every shard. */
final class StoreVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreVerifier.class);

    private final MemberData data;
    private final Role.Listener listener;

    /** The member was verified without a store that takes no writes, so the verification ends if that changes. */
    private boolean isProvisional;

    StoreVerifier(MemberData data, Role.Listener listener) {
        this.data = data;
        this.listener = listener;
    }

    /** Returns whether the verification has changed. */
    boolean updateVerification(Role role) {
        LocalMember member = data.member();
        if (!member.isLogVerified() || (member.isVerified() && !isProvisional) || !role.knowsEveryShard()) {
            return false;
        }
        List<ShardState> damagedShards = data.state().listDamagedShards();
        boolean hasStores = damagedShards.stream().allMatch(shard -> isExempt(shard.getShardId(), role));
        isProvisional = !damagedShards.isEmpty();
        if (hasStores == member.isVerified()) {
            return false;
        }
        if (hasStores) {
            LOGGER.info("Verified at index={}", data.log().getDurableIndex());
        }
        member.setStoresVerified(hasStores);
        return true;
    }

    /** A shard that the primary lacks takes no writes, and must not stop the other shards. */
    private boolean isExempt(int shardId, Role role) {
        List<String> lackingNodeIds = listener.getRepairs().getPeerReports().listRecentReports().stream()
                .filter(report -> report.damagedShardIds().contains(shardId))
                .map(StoreReport::nodeId)
                .toList();
        if (role instanceof Primary) {
            return lackingNodeIds.size() == 2;
        }
        // Listing a blank member's disk retires the former one, which may hold the only intact copy of the shard.
        return !data.member().isBlank()
                && lackingNodeIds.contains(role.getRoute().primary().nodeId());
    }
}

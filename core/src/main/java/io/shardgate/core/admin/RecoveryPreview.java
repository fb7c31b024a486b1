package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.LogPosition;
import java.util.List;

/**
 * What a forced recovery of a group would keep now.
 *
 * @param primaryId the member whose log would be kept; empty if none has answered
 * @param waitReasons what has to happen before the recovery can end
 */
public record RecoveryPreview(
        @Tag(1) int groupId,
        @Tag(2) String primaryId,
        @Tag(3) List<Candidate> candidates,
        @Tag(4) List<String> absentMemberIds,
        @Tag(5) List<ShardOutcome> shards,
        @Tag(6) List<String> waitReasons) {
    /** A running member, the end of its log, and its intact stores. */
    public record Candidate(
            @Tag(1) String nodeId,
            @Tag(2) boolean isBlank,
            @Tag(3) LogPosition logEnd,
            @Tag(4) List<ShardCopy> stores) {}

    public record ShardCopy(@Tag(1) int shardId, @Tag(2) long sequence) {}

    /**
     * A shard that the group would own.
     *
     * @param holderId the node, of any group, whose copy would be kept; empty if no running node has one
     * @param reportedSequence the last one that a primary has reported to the elected coordinator, or that a former owner has logged; or 0
     */
    public record ShardOutcome(
            @Tag(1) int shardId,
            @Tag(2) String holderId,
            @Tag(3) long sequence,
            @Tag(4) long reportedSequence) {}

    public List<Integer> listShardIdsWithoutCopy() {
        return shards.stream()
                .filter(shard -> shard.holderId().isEmpty())
                .map(ShardOutcome::shardId)
                .toList();
    }
}

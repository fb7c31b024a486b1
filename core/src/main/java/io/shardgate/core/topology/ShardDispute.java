package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of a shard whose stores differ without a majority.
 *
 * @param changeIndex the log index at which the dispute began, or at which its decision last changed
 * @param content that of the member's store; absent until a scrub has read that store at the shard's last sequence
 * @param isCopy the store was copied from another node since three digests were last equal
 * @param decision absent until an operator has chosen a store
 */
public record ShardDispute(
        @Tag(1) int shardId,
        @Tag(2) long changeIndex,
        @Tag(3) @Nullable StoreContent content,
        @Tag(4) boolean isCopy,
        @Tag(5) @Nullable Decision decision) {

    /** The first format level at which a decision can be logged. */
    public static final int DECISION_FORMAT_LEVEL = 4;

    /** Identifies the rows of a store at {@code sequence}. */
    public record StoreContent(
            @Tag(1) long sequence,
            @Tag(2) long digest,
            @Tag(3) long rowCount) {
        @Override
        public String toString() {
            return "digest=" + Long.toHexString(digest) + " rowCount=" + rowCount;
        }
    }

    /** The choice of {@code content}, which {@code nodeId} had at that time. A later store of that node is not chosen. */
    public record Decision(@Tag(1) String nodeId, @Tag(2) StoreContent content) {}

    public static Optional<ShardDispute> findDispute(List<ShardDispute> disputes, int shardId) {
        return disputes.stream().filter(dispute -> dispute.shardId == shardId).findFirst();
    }
}

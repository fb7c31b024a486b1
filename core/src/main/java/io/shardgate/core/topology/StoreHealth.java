package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What needs attention among the files of one storage node.
 *
 * @param mismatchedShardIds the shards whose last scrub found different digests, and outvoted none
 * @param rebuild absent unless the node lacks a store
 * @param firstLogIndex the first entry that the node can send to another; 0 unless it has a damaged store
 * @param disputes the details of {@code mismatchedShardIds}; empty unless the node has joined its group
 */
public record StoreHealth(
        @Tag(1) List<DamagedStore> damagedStores,
        @Tag(2) List<QuarantinedFiles> quarantines,
        @Tag(3) List<Integer> mismatchedShardIds,
        @Tag(4) @Nullable RebuildProgress rebuild,
        @Tag(5) long firstLogIndex,
        @Tag(72) List<ShardDispute> disputes) {
    public static final StoreHealth INTACT = new StoreHealth(List.of(), List.of(), List.of(), null, 0, List.of());

    /** A shard that the node refuses until it has copied it from a peer. */
    public record DamagedStore(@Tag(1) int shardId, @Tag(2) String reason) {}

    /**
     * Files that the node has taken out of use.
     *
     * @param name their directory, relative to the data directory
     * @param shardId -1 if they were all files of the node
     * @param hasDifferentContent they are readable, and may hold writes that no other copy has
     */
    public record QuarantinedFiles(
            @Tag(1) String name,
            @Tag(2) int shardId,
            @Tag(3) String reason,
            @Tag(4) boolean hasDifferentContent) {}

    public boolean isDamaged(int shardId) {
        return damagedStores.stream().anyMatch(store -> store.shardId() == shardId);
    }
}

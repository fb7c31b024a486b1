package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import io.shardgate.protocol.ShardIds;
import java.util.List;

/**
 * The group that owns a shard in {@code generation}. The first generation is 1.
 *
 * @param isSplit the shard is retired, and its children began with this generation and group; {@code groupId} is -1 if those are
 *     unknown. The tag has no level, because a forced recovery may log it in a survivor's history that lacks the level's entry
 */
public record ShardRoute(
        @Tag(1) int shardId,
        @Tag(2) long generation,
        @Tag(3) int groupId,
        @Tag(4) boolean isSplit) {
    public ShardRoute(int shardId, long generation, int groupId) {
        this(shardId, generation, groupId, false);
    }

    /** Returns the route of the shard after its owner has split it. */
    public ShardRoute createSplitRoute() {
        return new ShardRoute(shardId, generation + 1, groupId, true);
    }

    /** Returns the first routes of the children, if this route tells them. */
    public List<ShardRoute> listChildRoutes() {
        return isSplit && groupId >= 0
                ? ShardIds.listChildIds(shardId).stream()
                        .map(childId -> new ShardRoute(childId, generation, groupId))
                        .toList()
                : List.of();
    }
}

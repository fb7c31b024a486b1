package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import java.util.List;

/** The moves that the balancer would make, in their order. */
public record BalancerPlan(
        @Tag(1) List<PlannedMove> moves, @Tag(2) String summary) {
    public record PlannedMove(
            @Tag(1) int shardId,
            @Tag(2) int sourceGroupId,
            @Tag(3) int targetGroupId,
            @Tag(4) long sizeBytes,
            @Tag(5) String reason) {}
}

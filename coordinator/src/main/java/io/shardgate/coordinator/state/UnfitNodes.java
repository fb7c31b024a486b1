package io.shardgate.coordinator.state;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes that should not become primary for a limited time. A mark outlasts a restart of its node, but not an election. */
public final class UnfitNodes {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnfitNodes.class);

    private record Mark(long endMillis, String reason) {}

    private final CoordinatorContext context;
    private final Map<String, Mark> marksByNodeId = new HashMap<>();

    UnfitNodes(CoordinatorContext context) {
        this.context = context;
    }

    /** Marks {@code nodeId} for {@code durationMillis}, unless it has a mark that ends later. */
    public void markUnfit(String nodeId, long durationMillis, String reason) {
        if (!isUnfit(nodeId)) {
            LOGGER.info("{} is unfit to be a primary for {} ms: {}", nodeId, durationMillis, reason);
        }
        marksByNodeId.merge(
                nodeId,
                new Mark(context.getMillis() + durationMillis, reason),
                (known, added) -> known.endMillis() > added.endMillis() ? known : added);
    }

    public boolean isUnfit(String nodeId) {
        return findReason(nodeId) != null;
    }

    public @Nullable String findReason(String nodeId) {
        Mark mark = marksByNodeId.get(nodeId);
        return mark != null && context.getMillis() < mark.endMillis() ? mark.reason() : null;
    }
}

package io.shardgate.coordinator;

import io.shardgate.core.topology.ShardRoute;
import java.util.ArrayList;
import java.util.List;

/** The coordinator's view of a shard. */
final class Shard {
    final int id;
    final ShardLoad load = new ShardLoad();
    /** {@code groupId} is -1 and {@code generation} 0 while no owner is known. */
    ShardRoute route;
    /** The highest generation that its owner is known to have activated. */
    long activatedGeneration;

    long sequence;
    long sizeBytes;
    /** More than one only while an earlier move's end is unreported, or after metadata was lost. */
    final List<Move> moves = new ArrayList<>(0);

    long highestEndedMoveId;
    long lastMoveEndedAtMillis = CoordinatorContext.NEVER;

    Shard(int id) {
        this.id = id;
        this.route = new ShardRoute(id, 0, -1);
    }

    boolean isInOrEntering(Group group) {
        return route.groupId() == group.id
                || moves.stream().anyMatch(move -> move.getPlan().target().groupId() == group.id);
    }

    boolean isActivated() {
        return activatedGeneration > 0 && activatedGeneration == route.generation();
    }
}

package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** The forced recovery of {@code term} continued a log that ended at {@code keptEnd}, and ended the moves up to {@code highestMoveId}. */
public record RecoveryPoint(
        @Tag(1) long term,
        @Tag(2) LogPosition keptEnd,
        @Tag(3) long highestMoveId) {}

package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** The forced recovery of {@code term} continued a log that ended at {@code keptEnd}. */
public record RecoveryPoint(@Tag(1) long term, @Tag(2) LogPosition keptEnd) {}

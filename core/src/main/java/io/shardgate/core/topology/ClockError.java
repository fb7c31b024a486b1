package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * A member whose clock the other two clocks of its group have outvoted.
 *
 * @param errorMillis the member's process clock minus their time
 */
public record ClockError(@Tag(1) String nodeId, @Tag(2) long errorMillis) {}

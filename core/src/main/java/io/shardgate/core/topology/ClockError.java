package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** @param errorMillis the process clock of a member that its group's other two clocks have outvoted, minus their time */
public record ClockError(@Tag(1) String nodeId, @Tag(2) long errorMillis) {}

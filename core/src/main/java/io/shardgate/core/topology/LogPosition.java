package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** An entry of a group's log. A later term outranks a higher index. */
public record LogPosition(@Tag(1) long term, @Tag(2) long index) implements Comparable<LogPosition> {
    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}

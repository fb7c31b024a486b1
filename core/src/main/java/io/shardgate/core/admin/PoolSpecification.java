package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;

/**
 * A pool that an operator requests.
 *
 * @param region the region that the pool is bound to from the start, or empty
 */
public record PoolSpecification(
        @Tag(1) String name, @Tag(2) int shardCount, @Tag(3) String region) {
    /** Returns the form of the option {@code --pool}. */
    @Override
    public String toString() {
        return name + "=" + shardCount + (region.isEmpty() ? "" : "@" + region);
    }
}

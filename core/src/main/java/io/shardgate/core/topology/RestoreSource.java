package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * A point of an archive.
 *
 * @param clusterId the cluster that wrote it
 */
public record RestoreSource(
        @Tag(1) String url, @Tag(2) long clusterId, @Tag(3) String pointName) {
    /** Ignores the URL, because an archive can be copied. */
    public boolean isSamePoint(RestoreSource other) {
        return clusterId == other.clusterId && pointName.equals(other.pointName);
    }
}

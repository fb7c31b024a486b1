package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * The storage process that hosts a member. Its members share one volume, and fail together.
 *
 * @param processId the node ID of its first member
 * @param version its release; empty if that is unknown
 */
public record ProcessDescription(
        @Tag(1) String processId,
        @Tag(2) int memberCount,
        @Tag(3) String version) {
    public List<String> listNodeIds() {
        return MemberIds.listNodeIds(processId, memberCount);
    }
}
